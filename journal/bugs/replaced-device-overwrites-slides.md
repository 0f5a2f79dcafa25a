# A replaced device's upload overwrote the new device's slides

**Found by** an independent, model-run test of the pages.

**Symptom.** A device lost its media path during an upload, and went on over HTTP. Its pages replaced those that the next device had stored.

**Cause.** Only the first device's memory reserved the pages, and an upload named no session.

**Fix.** The page sends `?session=`. Floor control refuses the write when it applies it after a newer teacher's epoch. A check in the page or
the gateway would miss a request in flight.

**Cost.** One optional key in the log entry. A program that omits the parameter is not checked.

**Test.** `web/test/teacher-session.test.ts`.
