# A speaker's last words played after the first of the next turn

**Found by** an independent, model-run check of clients' records under faults. Once in 1.3 million frames, a lossy listener played four
consecutive frames, 620 ms after their capture, that were older than one it had played from the same session.

**Cause.** Playout ordered frames only within a slot. A student can be released and granted another slot within a few hundred milliseconds. If the
old slot's voice was then waiting for a repair, its last frames followed the new slot's first. The record names no slots, so this is the
likely cause of that run, not a proved one. A unit test shows the same symptom.

**Another guess,** not tested: a publisher whose clock steps back. A core refuses frames from over 100 ms in its future, so those frames would also
have to be 400 ms late.

**Fix.** A voice waits for the queued frames of the same person's earlier grant. Those that arrive after it has begun are discarded.
The first fix also waited for frames that might still come. An independent, model-run test of it saw a new turn lag by 970 ms on perfect links, because
they had never been sent. The test now limits that delay, and so no longer expects frames that are 620 ms late to play.

**Cost.** A turn's last frames are lost if their repair comes after the same student's next turn has begun.

**Test.** `TestSpeakersGrantsPlayInOrderAcrossSlots`.
