# Speakers stop after a crash without a quorum, and go on briefly after a release

**Found by** the design of [epochs](../decisions/epochs.md), and confirmed by an independent, model-run load test.

Both follow from one rule: a client plays a speaker for 1.5 s after the holder's last watermark. A shorter time would silence speakers in
ordinary bursts of loss. Without any limit, a viewer behind a partition would play a released speaker, and so a seventh. Waiting for every
viewer would keep a release from being acknowledged. A crashed holder looks like one behind a partition, so neither is changed.

An independent, model-run test of the fixes showed that SIGTERM of a core that holds the epoch stops the speakers too. The drain seals the
epoch, but only a teacher continues a sealed epoch. [K136](k136-speakers-without-a-quorum.md) has fixed that since, and [K145](k145-misses-listed-as-guarantees.md) has today's tests.

**Tests, expected to fail.** `TestSpeakersGoOnAfterTheEpochsCoreDrainsWithoutFloorControl`,
`TestSpeakersGoOnAfterTheEpochsHolderCrashesWithoutFloorControl` and
`TestViewerWhoLacksAReleaseStopsTheSpeakerAtItsStamp`.
