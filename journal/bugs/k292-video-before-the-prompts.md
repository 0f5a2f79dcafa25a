# K292: A joiner saw the teacher's video before an open quiz

**Found by** an independent, model-run review of the media path, and then shown by a test.

**How it showed.** A snapshot's quiz, published question and announcement travel as a page of their own. If that page was lost and repeated, the board's page could arrive first, and the video then played without them.

**Cause.** The playout gate waited only for the board's current page.

**Fix.** It waits for `PromptsPage` too. Relays already send that page first, so the video starts later only if it has to be repeated.

**Test.** `TestTeachersVideoWaitsForEveryVisiblePageOfASnapshot`.
