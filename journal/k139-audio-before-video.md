# K139: Speech yielded to overdue video and to a longer tick

**Found by** an independent, model-run review of the journal against the brief, which says that audio is never refused for video. All figures are simulated.

**Send order.** Since 47c696ce, a frozen picture overtook the copies of speech that was about to expire, and video had its reservation on links with 160 kbit/s to spare in place of 200.
Both are undone. In a backlog on a full link, 123 of 6,000 frames are now late in place of 159. In whole lessons the gain is within the noise: narrow speech on bad links went from 99.904 to 99.871%
in `experiments/hands-on-bad-links.yaml` (8 seeds), and from 99.882 to 99.925% in `lossy-phones.yaml` (12 seeds). Those runs include the changes of K132.

**The tick.** A saturated relay served every clean viewer each 180 ms. Such a batch of the top layer makes audio late when the link narrows. That tick now has the limit of 22 KB that the tick of 160 ms has,
so a larger layer keeps 120 ms until it is shed. With saturation forced in `cap-cut-deep-queue.yaml` (12 seeds), the teacher's audio was 99.50% on time before, and now meets its limit of 99.9%.

**Cost.** A saturated relay sheds layers of over 1 Mbit/s sooner; by how many viewers was not measured. [The earlier entry](failover-on-lossy-links.md) found that the old order halved the
waits of over 3 s for video after a failover, so T15's row for video will fail more often on narrow links (K54). The teacher's picture on bad links was frozen 2.1% of the time in place of 2.0%.

**Still open.** Without any video, 48 of those 6,000 frames are late. Shards that have left occupy the link when a burst calls for copies.

**Tests.** `TestSaturatedWorkerKeepsTheUsualTickForALargeLayer`, and `TestFrozenVideoYieldsToABacklogOfSpeech`, whose last part is expected to fail.
It replaces `TestOverdueVideoAdvancesBesideABacklogOfSpeech`, which asserted the wrong order.
