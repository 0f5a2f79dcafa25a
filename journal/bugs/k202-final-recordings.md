# K202 and K204: A recording was final without its end, and marked no gap

**Found by** an independent, model-run test of a record of clients under faults.

- K202: recorders that reached the cores but not floor control stored all audio and none of 20 strokes. The recording was final and ready, without a gap.
- K204: a gateway whose clock was 15 s off called a recording final within a second of the end, and cached it without its last 100 frames.

**Causes.** Only missing coverage marked a missing end, although events come from floor control. And the 10 s of settling compared the gateway's wall clock with the directory's.

**Fix.** Without the class's last event, the timeline has a gap of the events from the last stored one, and is final only after 70 s. A gateway counts both times on its monotonic clock, from when it first saw
the end, unless the directory already has the recording's milestone. A file's cache key counts the objects up to its segment, so a late object is served at once.

**Cost.** A gateway that starts just after a class's end reports `is_final` up to 10 s later. A browser or nginx can still keep a file for a minute.

**Tests.** `TestMissingLastEventsAreMarkedAndServedOnceTheyArrive` and `TestRecordingIsNotFinalAtItsEndWhateverTheClocks`.
