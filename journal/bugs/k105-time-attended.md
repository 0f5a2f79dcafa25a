# K105: A flapping link or a relay's death took time attended without a mark

An independent, model-run record of clients under faults cut the teacher's region off for 6 s in every 10 s. A viewer in that region played all of
the teacher's audio for 85 s, and the report said 57 s. A review of eased checks found that the manual allowed an unmarked error of 15 s for each relay's death.

## The flapping link

In each partition, a core on the quorum's side took the epoch, which ended the log's live period. The cut-off core later reported that it had had the
teacher, but that evidence only produced a gap, and only for long periods. Lowering those limits would have marked every reload.
`ListTaughtPeriods` now adds the cores' periods to the live ones, so the time is right and needs no mark. A core starts each period a second
before its observation, and that second is left out. The first form of the test passed without the fix: with nobody on stage, a core waits 5 s before it takes the epoch.

The opposite error remains as the manual states it: the first 5 s of each absence of the teacher count, with or without a quorum.

## A relay's death

A relay reports every 10 s, and what happened after its last report dies with it. No node can know whether a student stayed, but the error has a bound:
the time from that report until the session went on elsewhere, or 15 s, less what another visit proves. `MeasureUncertainTime` computes it for each row.
The report has it as `uncertain_seconds`, and the CSV as a last column. `is_incomplete` stays false, because no row is missing.

## Cost

Rules of disk format 9. An archived report of an earlier format keeps its times. Students on the quorum's side of such a partition also gain
the time in which the teacher taught on the other side, since time attended shows only that a device was connected.

## Tests

`TestFlappingLinkTakesNoTimeAttended`, `TestUncertainTimeBoundsTheErrorOfARelaysDeath` and `TestReportMarksAnUncertainTime`.
