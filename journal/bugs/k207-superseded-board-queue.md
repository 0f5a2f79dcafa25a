# K207: a reopened tablet sent an old Clear page, and a reload discarded pending writing

**Found by** an independent, model-run test of the clients, in Chromium.

**How it showed.** A tablet that had lost its link was closed with a pending Clear page. Reopened later, it cleared what the laptop had saved meanwhile.
In the other direction, one old write of a reloaded laptop made every reload of the tablet discard its pending strokes.

**Cause.** `closeSession` called a session superseded if a session with a higher number had ever written. A laptop and a tablet run side by side, so their numbers
say nothing about the order of their writes.

**Fix.** Floor control keeps the event index of each session's newest change (`deviceHistory.BoardWriters`, disk format 9). A session is superseded if a third one has
written after both its own last change and `SeenIndex`. That is the event which its board had when the teacher made the oldest pending operation (wire version 8).
An upload counts for the session that it names, and the pointer does not count. An upload through the API names none, and first counted for the laptop. It then discarded a reloaded tablet's pending writing,
and hid the tablet's change from a reloaded laptop. It now counts for no device (`TestUploadWithoutASessionIsNoDevicesChange`).

**Rejected.** Keeping only the last writer: a session that has never written has nothing to compare with, and writing made after the teacher had seen the other
device's stroke would still be discarded. Sending the index at the page's close: a tablet whose uplink fails can still receive the laptop's later strokes.

**Limit.** A program that sends no `SeenIndex` for a session without a saved change gets the comparison of session numbers, because the log has nothing else.

**Tests.** `TestSessionIsSupersededExactlyByAnotherDevicesLaterChange`, and the two reloads in `web/test/two-devices.test.ts`.
