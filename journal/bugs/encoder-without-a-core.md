# A WHIP stream that reached no core was reported as playing

**Found by** an independent, model-run test of the clients. It cut the encoder's gateway off from the cores. Students heard nothing for 60 s, and neither `/encoder` nor `status` had a problem.

**Cause.** A frame counted as played once the gateway's own client had accepted it.

**Fix.** The encoder also has a problem after 4 s in which that client has reached no core. The session stays, because many encoders do not reconnect by themselves.

**Cost.** One status call a second for each encoder.

**Test.** `TestWHIPStreamThatReachesNoCoreHasAProblem`.

**A regression.** In the next such test the teacher continued with a client. The cut-off session could not learn of that, and `status` counted no viewer as on time.
Such a session, which now reports `is_cut_off`, is left out while a core has a teacher (`TestCutOffEncoderIsNoProblemOfAClassWithATeacher`).
