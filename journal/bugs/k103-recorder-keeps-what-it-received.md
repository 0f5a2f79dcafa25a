# K103: Recordings lost what a recorder had received, or could have read

**Found by** an independent, model-run test of recordings on real processes, in which a bucket's outage of 70 s cut the end off 40 recordings with no gap marked, and by a review of the journal and of
eased checks. A restart of all recorders lost 4 s of speech, a recorder that was 1,024 events behind never got them, and one that learned of a class late lacked its first words.

**Cause.** Every buffer was in memory and short: 512 MiB of unwritten objects, 5.5 s of open segments, one second of audio at the parents, and 1,024 events at floor control. A full queue dropped
the large objects and still took the coverage. The checks excused each of these losses.

**Fix.**

| Loss | Now |
|---|---|
| The store is down | An object that the store has not taken within a second moves to a spool on the local disk. It stays in the queue without its data, so queries and erasures see it |
| The spool is full too | Video is refused first, and a refused segment loses its coverage, which marks a gap. Events, mutes and slides are offered again |
| The process ends | Each admitted frame is appended to a journal on arrival. Its files are synced each second, and removed once their segments are durable |
| Events are missed | Floor control writes each 512 final events to a file, and deletes those at the class's archival. A recorder that gets a snapshot reads the files instead |
| Audio is missed | A core keeps the teacher's audio for ten minutes, and each recorder reads every core's backlog once a second |
| The end is missed | A recorder captures each recorded class that ended in the last 15 minutes, from those two sources |

Neither shards nor cores know which classes are recorded, and a flag in the route would have changed tickets and the API. So shards write the files for every class, and a core keeps 15 s
of audio until a recorder asks for the class. The files are deleted at the archival because they name students, and an erasure changes only archived classes.

**Rejected.** Keeping events in the shard's memory until a recorder confirms them: a restarted recorder also needs the board at that index, which only a replay from the first event gives.
Pebble as the spool: erased speech would stay in its log until a compaction. Spooling every object: it doubles the synced writes of a healthy recorder.

**Cost,** computed. The journal writes each frame once more, which is 12 MB/s for 40 classes. Ten minutes without the bucket need 7 GB of spool. A core holds about 6 MB for each recorded class, and 150 kB for any other.
A restarted recorder writes the running classes' events, and ten minutes of their audio, again. Most of those objects have the same names as before.

**Measured** once, on real processes: 40 classes of 2.4 Mbit/s, a bucket that was paused for 200 s, and both recorders killed halfway. Every recording had all its audio, and a recorder's resident memory was
570 to 680 MB. Ten minutes are tested only in virtual time, with smaller objects. The journal has no coverage, because a fragment that it has dropped would then go unmarked. So a kill marks a gap of up to
5.5 s more than the recorders have missed.

**Checks.** The simulator's audit no longer accepts the other device's audio in place of a played frame. The swarm and all regressions enforce `recording_missing_audio` and `recording_missing_events`. In `promises/`,
missing audio is a safety rule again, no fault excuses a missing event, and only a fault that may leave no path excuses a marked gap in the audio.
In that form, seed 44104 held through two full restarts, with 13 students and only the five kinds of fault that had been excused or concern recorders.

**The cores' disks.** A restart of every core still lost what no recorder had read, in three of about 300 seeds of the swarm at intensity 5. A core now appends each audio frame of a recorded class's teacher to a file,
on another goroutine, and syncs it each second. The next process reads the files beside its media loop, and meanwhile tells recorders that more follows. A spare bit in the teacher's ticket says that the class is recorded,
because recorders that are down from the start never ask. Other classes never reach the disk.

The ten minutes start again with each process, so an outage of a day loses nothing. A file is removed unread after seven days, which bounds a crash loop. For the same reason a recorder waits ten minutes for a silent core
whatever the class's age, so after an outage of the recorders, a recording with a gap and a dead core is ready that much later. Keeping only unread frames was rejected: the recorder that has read one can lose its disk while the other is down.
The cost, computed, is about 10 MB of disk and one sync a second on each core of a recorded class. Deleting a class leaves those files until they expire.

`promises/` no longer excuses any missing audio, and seed 7 held through four full restarts and four overlapping faults, with 10 students. The swarm waives it only if a core is killed for good beside another fault, and no longer for a restart or a drain.

**Longer outages.** A frame of a recorded class now stays in memory until ten minutes after its first read, for at most 12 hours. A core shares about a million such frames, or 200 MB by computation, equally among its recorded classes,
and drops the oldest. The files still last 11 minutes, because a restarted core cannot tell which frames were read, and would keep every class's audio for the 12 hours. `long-outage-of-all-recorders.yaml` lacked 2,959 frames before,
and `TestAudioOfARecordedClassWaitsForItsFirstRead` has the limits.

**What remains.** Audio is lost, and marked, beyond those limits, or if every core that has it stays down for ten minutes in which a recorder waits. No store that can be reached has it in the second case.
A power loss can take the last second, because media must not wait for a sync (`TestAudioThatNoRecorderHasReadSurvivesAPowerLossOfItsCore`, expected to fail before the first sync). Video and speakers' voices from a time without any recorder are lost and marked too.

**Events after the archival.** The first fix still lost acknowledged events if no recorder ran within 15 minutes of the end. Now the end of a recorded class tells its shard to keep the files, and the archival
adds the last, shorter one. A recorder captures every ended class whose recording is not settled, and reads slides as files, which an archived class still has. A gateway releases the events one check after
`recording.ready` is committed, or when the recording is deleted or empty. Until then an erasure names the class as pending, so that its purge covers those files.
Delaying the archival would have been shorter, but it delays `attendance.finalized`, and a full memory would still lose the events. The cost is the files' disk space while recorders are down.
`TestRecorderThatFirstRunsAfterTheArchivalGetsEveryEventAndSlide` shows it.

**The first 15 s.** A core now keeps ten minutes of every class, so the audio no longer depends on an earlier request of a recorder (`TestBacklogKeepsAudioBeforeAnyRecorderHasAsked`).
That costs about 6 MB on each core of an unrecorded class with a teacher, instead of 150 kB.

**Late releases.** A review found that `trimStoredVoices` deletes speech that students heard, and marks no gap, if a release is committed long after its stamp (K121). Keeping the speech would break the
promise that a recording has none after a turn. So an object of the track `speech` now marks a gap before a recorder removes speech from over a second after a release.

**Tests.** `archive/spool_test.go`, `TestRefusedObjectIsRepeatedOrMarkedAsAGap`, `TestEveryFinalEventIsInAFileOrAWatchUntilTheArchival`, `TestRecordersThatReturnAfterTheEndGetAllEventsAndAudio`, and the regressions
`all-recorders-restart.yaml`, `all-recorders-partitioned.yaml` and `core-restarts-without-recorders.yaml`. `TestAudioThatNoRecorderHasReadSurvivesARestartOfEveryCore` uses real processes, and
`TestStoredBacklogSurvivesDowntimeAndThenExpires` shows the expiry. `known-bugs/core-dies-without-recorders.yaml` is expected to fail.
