# Slow writes of floor control remain open

**Full boards.** The project's own run of 40 full classes had writes of over a second. One run of `TestFullClassesUnderAMemoryCap` with 8 classes, on three shared
CPU cores, had none, though a leader was replaced five times and returned after 6 or 7 s. The run with 40 was not repeated. The cause is unknown, and no test asserts it.

**A slow disk.** An independent, model-run test gave the preferred leader syncs of 900 ms. It led seven times in a minute, and hands took up to 611 ms.
The cause is that a follower counts as healthy in each check in which there was nothing to store.

An attempt ignored such checks after three late ones. It passed the test below and the replica's other tests. It was not merged, because it changes when
leaders move, and neither the simulator's scenarios nor the original case were run with it.

**Test.** `TestSlowReplicaLeadsAgainOnlyAfterATimelyWrite`, expected to fail.
