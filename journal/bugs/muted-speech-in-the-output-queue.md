# A browser played a muted speaker for another second

**Found by** `make test` on two cores of a busy machine: "a muted speaker leaves exact silence" failed in three of four runs, and on a7ea9ab too.

**Symptom.** The teacher's page marked a speaker as muted, and played that speaker for over a second more (P7).

**Cause.** A mute stopped playout, but not the frames that playout had passed on. They wait in the decoder and in the AudioWorklet's queue,
which grows to 900 ms on a device whose output stalls. A suspended output kept them until it was resumed.

**Fix.** A mute discards the slot's frames in both. A release does not, because speech from before its stamp may play.

**Cost.** None.

**A wrong guess.** The same runs reported one repeated syllable and 12 skipped ones. The generated sentence repeats every 1.5 s, so a delay that
passes 1.5 s and falls again gives exactly those counts. Other runs, of a7ea9ab too, did skip speech. Two pages and a cluster saturated both
cores, and the probable cause is that the output fell over 900 ms behind, at which the queue is discarded. That test is unchanged.

**Test.** "a mute discards the speech that waits for a stalled output" in `web/test/lesson.test.ts`. Without the fix it heard 290 ms.
