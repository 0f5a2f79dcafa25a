# K235: A second crash of the epoch's core within 3 s silences the speakers

An independent, model-run test of [K136](k136-speakers-without-a-quorum.md)'s fix found this without a teacher and a quorum. `loadStoredStamps` removed the record at once, and the seal follows 3 s later, so a crash between them lost it.

**Fix.** The record stays until the core holds another epoch or stops hosting the class. It remains the last state of its epoch, because no later process stamps in that epoch, so sealing it again changes nothing.
The cost is one open file of 4 KiB for each such class.

**Test.** `TestSpeakersGoOnAfterTheEpochsCoreCrashesTwiceWithoutFloorControl`.
