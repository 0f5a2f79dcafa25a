# K121: After a stall of disks, a removal ended early and a promotion was not refused

An independent, model-run record of clients under faults found the first three cases. The project's promise check had seen the third once, and the fourth.

## A removal lasted 15 s

A removal counts from its stamp, and an epoch that committed 45 s after its proposal gave it that old time. Floor control now repeats the
`EventRemove` after such an epoch, and the holder stamps it with the current time. [K106](k106-timely-answers.md) explains why that needs no threshold.
An invitation had the same fault, so a core now also counts its 30 s from when it got the event.
Clients see the removal twice whenever an epoch stamps it. `TestEveryDurationCountsFromTheEventsArrivalAfterADiskStall` shows both.

## A promotion 1.1 s after the stall took effect later

A replica answers heartbeats until a write has lasted a second, and an idle shard writes only once a second. So the leader could report a quorum for over 2 s.
A shorter `stallTimeout` would take slow disks out of service, and would not help an idle shard. Waiting for the next tick would delay promotions without any fault.
While a class is running, a leader now proposes an empty entry after 450 ms without a commit. After 800 ms it tells its clients, which
withhold promotions and then refuse them. Nothing else depends on that report.

An idle shard with a running class writes about twice as many entries. If a commit takes over 630 ms, a promotion can be refused although the shard still commits.
`TestPromotionIsRefusedASecondAfterAMajoritysDisksStall` shows the fix.

## Audio played in a slot that was reported as muted

A released speaker's voice can trail the events, and the slot's next occupant was muted meanwhile. The player now reports the mute once that
voice has ended, which is at most the playout limit later. The muted student's own audio is dropped at once, as before. Discarding the last words
would have been simpler, but loses speech. `TestSlotIsReportedAsMutedOnlyAfterTheLastWordsOfItsPreviousSpeaker` shows the fix.

## Still open: a release's stamp precedes speech that was played

If an epoch stamps a release and commits late, its speaker goes on in the earlier epoch until the commit. Nobody has the release before then, and it is
not acknowledged, so the order by epochs holds. But by class time, the stamp precedes frames that viewers have played. Replicas cannot refuse such a claim,
because they cannot see the delay. A fix needs the holder to stamp the waiting events, which changes stamping rule 1.
`TestReleaseIsStampedAfterEveryPlayedFrameAlthoughADiskStalls` is expected to fail.
