# K345: After an encoder dies, its class stays live for 20 s (open)

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** After SIGKILL of ffmpeg the class was `away` in 20.5 s, not 5 s. Students read "Live" meanwhile, and attended 10 s more than beside a dead page.

**Cause.** Cores hear the gateway's client, not the encoder. That client runs until the WHIP session's timeout of 15 s, and only then do the 5 s start.

**Attempt.** A patched build dropped the client's outgoing packets while ICE called the peer disconnected, which takes 5 s of silence. The class was `away` 10.8 s after a death, and live again 1.1 s after a stall of 13 s.
It was not kept. It still misses the 5 s, needs a new option in the public Go client, and makes a stalled encoder claim an epoch again, which was not tested beside speakers or without a quorum.

**Rejected without a trial.** A shorter session timeout ends the session of an encoder whose uplink stalls, and ffmpeg does not reconnect. Closing the client and joining again can replace a newer teacher.
A threshold below 5 s takes a paused encoder for dead, because it can send nothing but a consent check every 6 s.

**Next step.** The gateway could report the time of the encoder's last packet, so that a core dates the absence from it.

**Test.** `TestClassIsAwaySoonAfterItsEncoderDies` is an expected failure.
