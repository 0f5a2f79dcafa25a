# Students do not rejoin after a key rotation and a rollback

**Found by** an independent, model-run test of the operator's tools. During one lesson it retired the key of the students' tokens, and then forced a recovery. Their sessions ended, and they needed new links.

**Cause.** A rejoin needs the dismissal's ticket and the original token. It excuses that token's expiry, but not its signature.

**Fix (K18).** The join's reply has a `rejoin_proof`, an HMAC of the token and the class's ID under the proof key, which outlasts rotations. With it and the dismissal's ticket, a gateway takes the
token's claims without verifying it again. This replaces the excuse for the expiry, and also covers a key that a sign-in has withdrawn. A replacement of the proof key, as after a leak, voids it.

**Rejected.** The ticket alone is no proof, because a relay can seal one for its own students. Renewing each student's token would cost a signature for every student and renewal.

**Cost.** One HMAC for each join. A client must send the proof to rejoin with an expired token.

**Tests.** `TestStudentRejoinsAfterAKeyRotationAndARestore`, `TestOnlyTheProofOfItsJoinExcusesATokensRetiredKey`.
