# Two slow downloads of the board blocked the class's attendance

**Found by** an independent, model-run test of the fix of K47. The report got 503 after 30 s.

**Cause.** Both kinds of file shared a class's two slots, which last until the final byte.

**Fix.** Each kind has its own two.

**Cost.** A class can hold four files in a gateway's memory. A third download of one kind still waits.

**Test.** `TestBoardDownloadsDoNotBlockAttendance`.
