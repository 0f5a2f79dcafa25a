# The last checks

All runs were measured on real processes, on eight CPUs of a shared machine.

## The scripts of the known bugs

On `11f2502a`, 114 of the 122 scripts for K1 to K63 passed at the first attempt. None of the other eight shows a regression against `0daae61`.
The scripts are not in this repository. Copies were adapted to three changed internal functions.

| Script | First result | Cause | Then |
|---|---|---|---|
| `restore-with-open-student`, `restore-with-open-teacher`, `class-id-reuse`, `mute-from-suspended-session` | No build | They ran before the adaptation | Pass |
| `backup-mixes-classes` | Setup failed | The lagging replica is not ready, as on `0daae61` | Passes without that wait: the backup is refused |
| `force-recovery-diverges-cores` | Setup failed | Changed on purpose: a forced recovery needs every replica (`TestReplicaCommands`, `TestReplicaFromBeforeAForcedRecoveryWaitsForWhatItAcknowledgedSince`) | Passes with the lost replica started empty |
| `status-passes-unready-nodes` | Failed: `status` does not name the relay | Changed on purpose. The script cuts the relay off by wrong addresses in its cluster file, and in both versions it serves its viewer all the same. `0daae61` named it only for that file's digest, which is gone | Replaced by `TestProblemsNameUnreadyAndOrphanedNodes`. With a firewall's cut the viewer leaves, and neither version names the idle relay |
| `whep-video-before-board` | Failed: 26 early frames, with 25 tolerated | The reader of `/events` was on overloaded CPUs. The gateway can wait only for TCP, as the guarantees say | Three alternating runs: 0, 0 and 0 frames, against 12, 16 and 0 on `0daae61` |

## What the promise check covers

| Promise | Rule |
|---|---|
| The brief's four, and the order, consent, hands, mutes, bans, quizzes, HTTP writes and delays of the guarantees | The earlier 26 rules |
| A recording has the teacher's audio and every event, and marks its gaps | New: `recording`, `recorded-audio` |
| It has no muted or released speech, and no student's video | New: `recorded-speech`, on the replay and on both recorders' disks |
| Questions and replies are kept once, and are private | New: `questions`. The teacher and a moderator race for each reply |
| Scores, ranks and own results; students cannot read prepared quizzes or others' reports | New: `results` |
| Prepared quizzes are kept once and in order | Added to `http-writes` |
| Webhooks arrive signed, in order and at least once | New: `webhooks` |
| Relays enrol, leave and are revoked without harm | Every rule, because that happens throughout a run |
| Restricted keys, `proof.key` and key rotation | Every rule: nodes now have only their machine's exported secrets, and one fault rotates the key |
| Overload and waiting in line, erasure, the other kinds of quiz, a stolen relay | Not covered here. Only tests and scenarios check them |

## What it found

**A recording lacked 3 s of the teacher's speech, and marked no gap.** A partition kept the teacher from the recorders, and a new session
joined on their side. A recorder claimed coverage whenever `TeacherAge` was small, which it wrongly was in two ways.

1. Relays that were each other's parents passed on the least age without advancing it, so it stayed at 201 ms (`TestTeacherAgeGrowsInALoopOfRelays`).
   This first looked like the whole cause.
2. A core that gets the teacher's watermarks from a peer, but not the audio, reports an age near 0. A recorder now also needs the teacher's
   core or all cores (`TestCoverageEndsWhileOnlyAMissingCoreCanHaveTheTeacher`). The core's age is unchanged.

**The check's partitions cut media between nodes only in part.** Nodes prefer a peer's registered address, which is the same for all
dialers, so those connections get the cuts and delays of the enrolled relays' region. This is not fixed. A *patched* build below
dials the cluster file's address instead, which gives every link its own cuts. With it, all 44 scripts that rely on such addresses pass too.

**Two rules are stricter than the guarantees if an epoch commits late.** In seed 2, stalled disks delayed an epoch's commit by 26 s after
its stamp. Speakers went on in the earlier epoch until their release was acknowledged, which the order by epoch allows, but
`only-speakers` compares times alone. `events-before-frames` allows a sealed epoch only in an injected outage. Both rules are unchanged.

**No run reached the late removal of released speech.** With that removal disabled, `recorded-speech` still held through ten partitions, presumably because
speakers reach both sides. Only `recording-of-a-superseded-epoch.yaml` and the archive's tests show it.

## Trials

| Seed | Faults | Result |
|---|---|---|
| 1, seven runs to trace the gap | `split-teachers`, once with a key rotation | `recording` failed in six, and held after both fixes. One of the six was overloaded, and the first also failed because the check used a retired token |
| 2 | 27 kinds, beside other runs at a load average of up to 200 | Failed. After `stale-majority`, disks stalled and one shard was hardly available for minutes, so one class could not be audited |
| 3 | 13 kinds | Held, also in `check-all.sh` |
| 4, patched | 12 partitions | Held |
| 44001 | Three kills, after an upgrade | Held. A cluster of `0daae61` on six exports was upgraded by the changelog, and got a new ticket key and recorders. Boards, a ban and attendance were intact |

## The final runs

These ran on `cd0ccf57`, three at a time on eight CPUs each. The seeds were named in advance, and none was repeated.

| Seed | `make check-promises` | `check-all.sh`, patched |
|---|---|---|
| 44101 | Inconclusive in `teacher-audio`, `stage-delay` and `hand-latency`. Safety held | Passed |
| 44102 | **Failed** `mutes`. Inconclusive in those three, `teacher-video`, `speakers-stay-on` and `handoff` | Passed |
| 44103 | As 44101 | Passed |

In each, 0.3 to 0.5% of the check's own timers were late, by up to 212 ms. Seed 3, which ran alone, had 0.02%.

**The failure of `mutes` played no muted student.** After a full restart, one epoch gave the same stamp to a speaker's release and to the slot's next
invitation, and the teacher muted the invited student. Clients reported the slot as muted, and still played the earlier speaker's last 0.4 s from before
the release: 736 frames over all listeners of two classes. The rule, like the contract of `HandleMutes`, allows no audio in a slot that is reported as muted.
Neither the player nor the rule has been changed, and no test covers this yet.

**A fourth seed, 44104, ran alone. Every rule about time held, and `recording` failed for 2 of 36,861 samples.** In each of two classes, the last event
before a loss of quorum is on no recorder's disk. A recorder stores an event once its stamp is final, and all nodes were killed 4 s after the quorum's
return, within the 5.5 s that are only in memory. Both gaps are marked, so the manual holds. The new rule counts those 5.5 s from the event's arrival
at a client instead, and still needs that correction.

## The swarm and the benchmarks

All ran on the code of cd0ccf57.

| Check | Result |
|---|---|
| Swarm, 5,000 seeds from 44100000 (simulated) | **4,997 pass** |
| Seed 44101490 | `quiz_answer_errors`. After a region's clocks stepped by 418 ms, a student's playout reached the quiz's close 31 ms before its true end, and the tap was refused as late. Not fixed |
| Seeds 44101608 and 44102354 | `converged_video` for one clean viewer each. Not traced |
| `lesson.yaml --seed 62001 --seeds 3`, 2,000 viewers on 32 idle CPUs | Passes, with 65 insufficient rows |
| `make bench-floor`, three runs | Two pass. In one, other classes' p99 grew by 54 ms, with at most 10 ms stolen from a CPU. So this miss is not the host's. Earlier ones were 118 and 127 ms |
| `make bench-surges`, one run | Exits with 0, and T14's scenario passes. The figures of its two Go benchmarks were not kept |
