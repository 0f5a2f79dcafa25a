# Students do not rejoin after a key rotation and a rollback

**Found by** an independent, model-run test of the operator's tools. During one lesson it retired the key of the students' tokens, and then forced a recovery. Their sessions ended, and they needed new links.

**Cause.** A rejoin needs the dismissal's ticket and the original token. It excuses that token's expiry, but not its signature.

**Open (K18).** No code was tried. Taking the ticket as proof for an unverified token was rejected by reasoning: that ticket is bound to no certificate, and `retire` promises to end the
old key's tokens. A safe fix renews each student's token during the lesson, as nodes do for teachers, which costs a signature for every student and renewal.

**Test.** `TestStudentRejoinsAfterAKeyRotationAndARestore` is expected to fail.
