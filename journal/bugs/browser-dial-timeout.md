# A browser stayed silent long after an outage

**Found by** an independent, model-run test of the clients.

**Symptom.** After its packets had been dropped for 20 s or more, a page needed up to a minute more to play sound, and usually returned over TCP.

**Cause.** A dial had no timeout. By the measured times, Chromium gives up the UDP path after about 15 s, and reports no failure while the
kernel repeats the TCP handshake with growing pauses.

**Fix.** A dial that no node has answered in 12 s fails, and the participant dials again. The worker's status drives the check, because a
hidden tab's timers are throttled.

**Cost.** A new peer connection for each pending dial, every 12 s of an outage.

**Test.** `web/test/dial-timeout.test.ts`.
