# K280: A hand that one relay had refused was raised by the other

**Found by** a model-run test of a lead: a lossy viewer [raises a hand at two relays](k141-lossy-links.md) and lowers it at one, so it might come back. An independent, model-run test of the core found the same bug on real processes.

**The lead was wrong.** Floor control keeps the counter of each student's newest hand request, also after the teacher has lowered the hand. A late copy has no higher one, and does nothing. `TestLateCopyRaisesNoLoweredHand` passed without any change.

**What was real.** A student who had exceeded the request rate got `RateLimited` from the primary relay, which is final. The standby forwarded its copy, and the teacher saw the hand.

**Cause.** A node refuses a request without the log only if it has seen every attempt. Both copies had the attempt number 0.

**Fix.** The standby's copy is attempt 1. The client then ignores the primary's refusal, as after any repetition.

**Cost.** A lossy viewer's hand above the rate is accepted, or repeated, instead of refused.

**Test.** `TestHandThatOneRelayRefusesIsRaisedOnlyIfAccepted`.
