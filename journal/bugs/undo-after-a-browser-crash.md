# After a browser's crash, one Undo removed several strokes

**Found by** an independent, model-run test of the pages in Chromium.

**Symptom.** The teacher erased four strokes in a sweep and drew five. After SIGKILL and a new join, Undo removed four of those.

**Cause.** Chromium writes `localStorage` to disk late, here by over 15 s. The next page took the stored gestures and queue for the session's last.

**Fix.** The stored queue names the last sequence of each of its sessions. If `CloseSession` returns a later one, the record is obsolete,
as after another device's change. That also keeps stored operations from being sent twice.

**Cost.** One write of the storage for each request.

**Test.** "a crash that loses the newest writes…" in `web/test/board-recovery.test.ts`.
