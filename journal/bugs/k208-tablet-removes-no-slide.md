# K208: a tablet could not remove a slide, and showed no error

**Found by** an independent, model-run test of the clients, in Chromium.

**How it showed.** After the laptop had rejoined, Remove slide on the tablet got 403, and the tablet showed only "Saved".

**Cause.** Floor control compared the tablet's session number with the teacher's. The tablet's list of actions was never added to its page.

**Fix.** A tablet's upload says `is_tablet=true`, and is refused only after another user's takeover, like its other changes. The tablet shows its actions.

**Tests.** `TestTabletChangesTheBoardUntilAnotherUserTakesOver` and `web/test/two-devices.test.ts`.
