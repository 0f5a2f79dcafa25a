# K312: A recorder removed heard speech from a bucket before its unmute was there

**Found by** an independent, model-run review of the recorders, and reproduced with two archives on one store in memory. It was not shown on real processes.

**How it showed.** One recorder's write of an unmute failed, and its writes of the later voice succeeded. The other had only the mute, and removed that voice from the only copy. No gap was marked.

**Cause.** A recorder's writes overlap and are retried in any order, and another recorder sees the bucket but not the queue.

**Fix.** Before it writes a voice to a bucket, a recorder writes the class's queued unmutes. One that is about to remove speech lists the class a second time, because the first listing can have passed the unmute's directory too early.
That race has no test. The cost is one more write for each unmute, and one more listing for each removal of speech.

**Test.** `TestSharedStoreKeepsSpeechWhoseUnmuteIsWrittenLate`. Its first form added the voices before the unmute, which no recorder does, and failed in 13 of 160 runs under load, when a writer overtook the test's loop.
