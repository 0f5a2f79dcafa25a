# A joiner got an open quiz only after the shown page

**Found by** an independent, model-run check of clients' records.

**How it showed.** With 300 KB of strokes on the page, students who reloaded during a quiz of 20 s had it after 7 to 13 s on narrow links, and never at 200 kbit/s.

**Cause.** The prompts are a page of the snapshot, and every page waited for the shown one, at each hop.

**Fix.** The prompts go first, in the queue of the events. So they also overtake slides, video, and fragments that were queued before the relay had them.

**Cost.** A joiner's shown page starts about 2 KB later at most.

**Test.** `TestJoinerGetsTheQuizBeforeTheShownPage`.
