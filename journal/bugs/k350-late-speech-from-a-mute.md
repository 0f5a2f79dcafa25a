# K350: Speech from before a consent, or from a mute, was played if it was published late

**Found by** an independent, model-run check of clients' records against the promises.

**Symptom.** A student on the Go client published each frame 400 ms after its capture. The class heard 340 ms from before `AcceptInvitation`, and the last 380 ms of each mute.

**Cause.** The publisher tested the permission at the time of the call. It then raised the capture time to the grant's stamp, so the cores' and the viewers' checks passed.

**Fix.** The publisher also refuses a frame that was captured while its student was off stage or muted, or before its teacher asked to start the class. It compares local times, so no error of the class clock matters.
The 20 ms frame in which the restriction ends is sent. A teacher's join is no restriction, so an encoder's initial burst is kept.

**Test.** `TestMediaFromBeforeAStartAConsentOrAnUnmuteIsRefused` fails in all three cases without the change. The finder's script passes on real processes.
