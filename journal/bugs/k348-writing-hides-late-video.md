# K348: Writing hid the teacher's video if that was published over 300 ms after its capture

**Found by** an independent, model-run check of clients' records against the promises.

**Symptom.** With a lag of 400 ms and a draw every 60 ms, students saw 0 to 4% of the video during the writing.

**Cause.** The stamper kept its last four final stamps. For an older capture, `MarkFrame` named an event that was stamped after it, and playout hid the frame after waiting for that event.

**Fix.** The stamper keeps 5 s of its epoch's stamps, which is the oldest capture that a core admits. It sends only the last four, as before.

**Cost.** About 16 bytes for each event of the last 5 s, at the holder.

**Test.** `TestLateFrameIsMarkedWithTheLastEventBeforeItsCapture` fails without the earlier stamps. In the finder's script, students now see all video during the writing.
