# K101: Recordings lost every stroke of over 180 points

**Found by** an independent, model-run test of recordings on real processes. A stroke of 181 points vanished from the replay at the next page turn or seek,
and a later undo then removed the wrong stroke.

**Cause.** `encodeCheckpoint` copied each stroke with one `BoardDraw`, and `Board.Apply` ignores a draw of more than 180 points. The property test drew one point at a time.

**Fix.** `class.CopyPage` copies strokes without the checks of an operation.

**Recordings of format 1.** Their checkpoints are wrong, but their draws are whole. Each new checkpoint has a flag, which is all that format 2 adds. For a checkpoint without it,
a gateway builds a `recording.StrokeRepair` from the part's entries, and adds the long strokes when it serves a file. Short strokes come from the checkpoint, long ones from the
draws, and those that were drawn before the start or on an unshown page from floor control's final board, if students saw that page.

The repair runs at reading, and writes nothing. Writing corrected checkpoints was rejected: it needs a background job with its own record of progress, and a wrong repair would be permanent.

**What cannot be recovered** is a long stroke that has no draw and was removed later. The manifest then has a gap of the track `strokes`, for the time in which its page was shown. The signs are an erase
of an unknown stroke, an undo beyond the known draws, a clear, a page that changed between two showings, and a difference from the final board. They count only if the events that students
did not see outnumber the slides and deleted pages by two. Marking every page after any such event was rejected, because uploading a deck twice would mark the whole lesson. So a long stroke that was both
drawn and removed on an unshown page, with no other change to that page, stays missing without a mark. Only a program could do that, because the page's pen writes on the shown page.

**Cost.** The first manifest of a recording of format 1 reads all its events and its board, at each gateway. Downloads and exports that were made earlier must be repeated.

**Tests.** `TestPlaybackAndEverySeekShowTheLiveBoard`, and `TestRecordingsOfFormat1GetTheirLongStrokesBack` on eight lessons that the recorder's code of 4a4d6b9f has encoded. Both failed before the fix.
