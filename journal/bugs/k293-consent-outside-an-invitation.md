# K293: An acceptance that failed put the student on stage

**Found by** an independent, model-run review of the media path, and then shown by a test.

**How it showed.** `AcceptInvitation` returned `ErrNotInvited`, but the student went on stage.

**Cause.** `Participant.Accept` consented to the newest invitation that had arrived. The phase follows only at the next `Advance`, and a program's call can run in between.

**Fix.** It consents only in `PhaseInvited`, and to the invitation for which that phase was reported.

**Wrong guess.** The review expected the whole of `PhaseConnecting` to be affected. Tests that called `Accept` between the simulator's steps passed without the fix, also on a lossy link.

**Test.** `TestAcceptOutsidePhaseInvitedGivesNoConsent`.
