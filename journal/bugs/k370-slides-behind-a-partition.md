# K370: Slides do not cross a partition that only the teacher bridges (open)

**Found by** an independent, model-run record of clients under faults.

**How it showed.** A partition put floor control and one core on one side, and the other cores and the relays on the other. The teacher reached both. Every page turn
was acknowledged and shown, but from the ninth on the pages were blank until the partition ended. So was a slide that was uploaded meanwhile.

**Cause.** A cut-off core takes events and pages from the teacher (`stream.Restorer`), but no slides. It loads only the shown slide, the next eight and the previous three from
floor control. The teacher requests slides only from its primary core, so it lacks them too.

**Attempt, not kept.** Cores loaded every slide of the board after those of the window. That passes the test below and the other slide tests of `classtest`. It does nothing for an upload
during the partition. And it makes every core of every class read up to 128 MB from the floor nodes, and keep it, when a lesson begins. That load was not measured.

**What a fix needs.** The teacher must request slides from a core with a quorum, and return them with a core's signature, because a core takes nothing unsigned from
a client. Slides have no signature, so this changes the wire format.

**Test.** `TestSlideFollowsItsPageTurnAcrossAPartition` expects the failure for the ninth page.
