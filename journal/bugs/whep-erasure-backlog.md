# Each erasure sent every WHEP viewer the whole page

**Found by** an independent, model-run test of the connectors: one sweep over 50 of 400 strokes sent each viewer 18 MB. At 10 Mbit/s the video
froze for 10 s, and then overtook the page turn.

**Cause.** `view.Model` had an event for appended points, and emitted the page for every other change: also for each uploaded slide and each deleted page.

**Fix.** It emits the strokes only when all are replaced, and otherwise a `boardChange`. The library expands that to the documented `board` event,
for WHEP and for the worker alike. Changes that are queued together yield one, before the next picture. The same sweep now delays the turn by 0.4 s, as if it had hit nothing.

**Rejected.** Batches of 40 ms would still send 25 pages a second. Appending changes to the gateway's cached page would show a joiner erased strokes.

**Cost.** A program that reads a WHEP session's `/events` without the library must handle `boardChange`. The library keeps a copy of the shown page.

**Tests.** `TestChangesDoNotRepeatTheShownStrokes`, `TestChangesYieldThePageThatAJoinerGets`, `web/test/board-tracker.test.ts`.
