# K8: the page showed a mute as applied that no core had

**Found by** an independent, model-run test of the pages in Chromium (W7).

**Symptom.** With only the teacher's connection cut, Mute read "Applied" while the class heard the speaker. A reload lost the mute.

**Cause.** The page took its own participant's state as the confirmation, and stored nothing.

**Fix.** The participant now separates pending mutes from those that a core has echoed. Each status carries the pending ones.
`stage-actions.ts` shows them as pending, stores them, and gives them to the next page's participant with their old versions, so they
override no later decision.

**Cost.** "Applied" takes one round trip.

**Test.** `web/test/pending-actions.test.ts`.
