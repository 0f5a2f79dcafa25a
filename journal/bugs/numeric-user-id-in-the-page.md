# The page rounded a numeric user ID

**Found by** an independent, model-run test of the pages in Chromium.

**Symptom.** With a `sub` above 2^53, a speaker's camera was not sent, and a muted speaker read that everyone could hear.

**Cause.** The page read the token with `JSON.parse`, so it did not find its own slot.

**Fix.** It quotes the token's numbers first. The reviver's source text would be simpler, but the oldest supported browsers lack it.

**Cost.** None.

**Test.** `web/test/user-ids.test.ts`.
