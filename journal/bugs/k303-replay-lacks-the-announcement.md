# K303: A replay showed no announcement

**Found by** an independent, model-run review of plain use, and then shown in Chromium. A pinned correction was in the recording, and not on the player's screen.

**Cause.** The player's `Scene` had no handler for that event.

**Fix.** It uses the live page's, so existing recordings show theirs too.

**Test.** `web/test/replay.test.ts`.
