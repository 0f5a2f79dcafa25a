# The teacher's first words were dropped while a speaker's microphone was off

**Found by** an independent, model-run check of clients' records.

**Symptom.** A viewer who joined while the teacher's and a speaker's microphones were off never played the teacher's first 0.4 s, or 0.9 s on a lossy link.

**Cause.** Playout starts once every voice is buffered, because a joiner's oldest frames have little time for repair. It took the teacher's first frame for the join.

**Fix.** If that frame was captured after the first heartbeat, it has had its full time, and plays.

**Remains.** A viewer who joins during the teacher's speech still starts that much later beside such a speaker, which T16 allows.

**Cost.** None known.

**Test.** `TestTeachersFirstWordsPlayWhileASpeakersMicrophoneIsOff`.
