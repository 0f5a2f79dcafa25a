# K235: A second crash of the epoch's core within 3 s silences the speakers

An independent, model-run test of [K136](k136-speakers-without-a-quorum.md)'s fix found this without a teacher and a quorum. `loadStoredStamps` removes the record at once, and the seal follows 3 s later, so a crash between them loses it.

It is open, and no fix was tried. `TestSpeakersGoOnAfterTheEpochsCoreCrashesTwiceWithoutFloorControl` is expected to fail.
