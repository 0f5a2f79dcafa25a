# K122: After a restore, a recording repeated the lesson without sound

**Found by** an independent, model-run test of recordings. A lesson of 49 s had a recording of 84 s, with every chapter twice and a false gap.

**Cause.** A new log epoch stores the class's events again from the first, with their old stamps. The timeline listed their segments.

**Fix.** The timeline starts a log epoch where the earlier ones end, or at its own first coverage. An export reads the state at each epoch's start, which the repeated events used to give it.

**Test.** `TestRestoredClassDoesNotRepeatItsEarlierEvents`.

## The player's positions

An independent, model-run test of the pages found that Back 30 s subtracted class time, and so stayed at the end of a teacher's absence. It now counts in the recording. The buttons for ten seconds take repeated taps.
A rewind and a paused tab no longer overwrite the stored position. `web/test/rewind.test.ts` covers those, apart from the paused tab.

Without a test: a rewind closes Earlier pages, and the offer to resume stays during a turn on stage. A second reload still loses "Resume where you dropped out".
