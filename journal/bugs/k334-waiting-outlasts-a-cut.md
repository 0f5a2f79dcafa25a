# K334: Students stayed in a full relay's list after their former relay had recovered

**Found by** an independent, model-run test of [K313](k313-cut-off-relay-keeps-students.md)'s fix on real processes.

**How it showed.** A relay reached no other node for 2.5 s, and the others were full. 17 of 48 students then missed at least 14 s, some over 30 s. Before K313's fix, 5 of 48 did.

**Cause.** After the move, the unusable former relay was closed as surplus, which also ended the student's reservation there. Only `planMove` dialed it again, after its growing delay.

**Fix.** While the primary is full, every open relay that is neither full nor draining stays connected (`canEndWait`). Its next answer to a ping shows the recovery, and the student returns.
In the original script, all 12 students heard at least 98% of the next 30 s. K333's fix keeps most from moving in 2.5 s, so it also ran with a cut of 5 s: at least 97%.
With all three relays full, 3 of 31 served students still waited after 20 s (15 of 18 before).

**With every relay full.** `classtest` confirmed the cause. The recovered relay is empty, so it admits its former viewers and those who had waited, all at once, and then suspends the newest.
A returning viewer counted as new. It now keeps its number with its reservation. Of 65 served students, 9 wait afterward in place of 17 (simulated, one run each).

**Still open.** A suspension takes a share of the viewers that follows from the lag, which can exceed the newcomers. The relay would have to keep room for its absent viewers. That was not
tried, because it cannot tell them from students who have moved for good, and the room would stay empty while others wait.

**Cost.** A waiting student keeps an idle connection to each such relay.

**Tests.** `TestWaitingViewerReturnsOnceItsFormerRelayRecovers`, `TestWaitingViewerClosesAFormerRelayThatDrains` (a defect of the first fix, found by a model-run review),
`TestSuspensionSparesAStudentWhoHasReturnedFromAFailover`, and the expected failure `TestServedStudentsKeepTheirServiceAtAFullRelayThatWasCutOff`.

**Closed** with the [overload controller](../decisions/overload-controller.md). Two causes remained. A student who was briefly served at the other relay closed the former one, and lost the reservation.
And a full relay that reads its input late looked like a queue on the student's own link, which forbids a trial. With both fixed, no served student waited in 30 simulated variations of the test.
