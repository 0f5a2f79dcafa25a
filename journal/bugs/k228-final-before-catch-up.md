# K228: A recording is final while returned recorders catch up

An independent, model-run test of [K202](k202-final-recordings.md)'s fix stopped both recorders, ended the class, and started them 75 s later. The manifest was final at 16 s, with marked gaps, and then grew to 40 s.

**Cause.** A recording without its end became final after 70 s, but a recorder captures a class for much longer, and its summaries did not say so.

**Fix.** A recorder's reply says whether it has finished the class: it has every final event and slide, or the directory's record needs no capture. A recorder that has just started has finished none.
While one has not, a recording that lacks its end or has a gap is not final. A whole recording waits for nobody. The timeout of 70 s is gone.

An end that no core stamps never reaches a recorder. A capture is therefore also finished after a minute, if floor control has reported with a quorum that no final event is missing.

**Found on the way.** A recording was given up as empty 24 hours after its class, even while a returned recorder was reading it. That now also waits for the capture.

**Cost.** A recording with a gap stays unready while a recorder cannot reach floor control.

**Tests.** `TestFinalRecordingDoesNotGrowWhenRecordersCatchUp`, which now gives the gateway a capturing recorder, and `TestEventsAreReleasedOnlyAfterTheRecordingIsReady`.
