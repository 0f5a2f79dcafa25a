# K317: A cut-off relay whose clock had jumped refused a timely quiz answer

**Found by** an independent, model-run review of the limits of [K115's fix](k115-stolen-relay.md#stepping-the-class-clock). It was shown in the simulator only.

**How it showed.** A relay's clock jumped by a minute while it reached no core for 5 s. An answer 2 s into a quiz of 20 s got `QuizClosed`. Without the jump it counted.

**Cause.** A relay cannot tell a jump from a pause. It holds answers until a heartbeat confirms its clock, but for at most 3 s, and then dates them by its own. By the code, visits are dated in the same way.

**Still open.** No fix was tried. Holding answers until the next heartbeat would date this one correctly, but after a true pause a relay that reaches only floor control would then pass on none.

**Test.** `TestTimelyAnswerCountsAlthoughTheClockOfACutOffRelayJumps` is expected to fail.
