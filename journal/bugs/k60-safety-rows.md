# K60, in part: most scenarios did not enforce safety

Found by an independent, model-run review of the checks. Of 109 scenario files, 74 did not list `safety`, so a doubled frame or a lost hand could
not fail them.

**Cause.** The policy enforced only what a file listed.

**Fix.** Safety rows are enforced in every run. Adding the line to each file would leave the next file without it.

**Cost.** A scenario of a user's that passed with a safety violation now fails.

**Test.** `TestSafetyIsEnforcedWithoutARule`.
