# K376: A teacher's or moderator's replay stops when the link expires (open)

**Found** by an independent, model-run test of the clients, on real processes with Chromium.

**How it showed.** Both stopped with "This link has expired", while a student's player continued. The manual promised 24 hours to every player.

**Cause.** `getManifest` issues `session_token` only to students.

**Not fixed.** Two small changes were rejected on reading the code. A staff session token also manages the class, so issuing one here would give a short-lived link 24 hours of those permissions after the lesson. A token with the student's role is refused for an unpublished recording, and adds its owner to the attendance. A fix needs a new claim that limits a token to playback. The manual now gives the 24 hours only to students, as the OpenAPI description does.

**Test.** `TestManifestLetsStaffFinishAReplayAfterTheLinkExpires`, an expected failure.
