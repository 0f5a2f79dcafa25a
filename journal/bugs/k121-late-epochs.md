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

## A release's stamp preceded speech that was played

If an epoch stamped a release and committed late, its speaker went on in the earlier epoch until the commit, 7.5 s in the test. Replicas cannot see
that delay, so they cannot refuse an old claim. Letting the holder stamp the waiting events would add a round to every claim.

A claim now names the first event that its core did not know, and has no effect if a release or the class's end waits from there on. The core claims again.
By then it holds back the speaker's frames, so a stall of the second claim does no harm. The cost is one more claim, up to 200 ms and a round, when a release
races with one. `TestReleaseIsStampedAfterEveryPlayedFrameAlthoughADiskStalls` shows the fix.

## A stroke's stamp preceded video that was shown

The same stall gave a stroke an old stamp, while the reloaded session's video went on in the sealed epoch. The rule above does not extend to it as it is: a teacher who keeps drawing would never get an epoch,
and nothing would hold back video during the second claim.

A session now stops marking its video with a sealed epoch once it learns of a later event. Until then its claims name that epoch's last index, and have no effect if a later event exists.
Nothing more is stamped in a sealed epoch, so the session learns of that event, and its next claim succeeds whatever else arrives.

The cost is one more claim, and video that is hidden for that time, when an event races with such a claim. If the quorum fails just then, or an event commits during the reload and the quorum fails before the claim,
the teacher's video is hidden until it returns. Audio and speakers go on. `TestStrokeIsStampedAfterEveryShownFrameAlthoughADiskStalls` shows the fix.

## The same while another device takes over

That claim is made before the epoch is sealed, and video goes on through the stall. Voiding every claim that has missed a stroke would keep the second device out for as long as a tablet writes.

So a core's claims on a teacher's unsealed epoch name its last known event, and have no effect if a later one exists, but only until it has learned of such an event. Nothing commits during a stall, so every claim that is made in it has that condition.
The cost is one more claim, about 100 ms, when an event races with a takeover. `TestStrokeIsStampedAfterEveryShownFrameAlthoughADiskStallsDuringATakeover` shows the fix.

**Still open.** The repeated claim has no condition, so a stall that starts between the race and that claim still gives an old stamp.
A whole fix needs an epoch that opens without a stamp, which its holder then gives. That changes rules 1, 4 and 6, and was not built.
`TestEventIsStampedAfterEveryShownFrameAlthoughADiskStallsTwiceDuringATakeover` is expected to fail.
