# K233: A viewer who is cut off with the epoch's core keeps hearing a released speaker

An independent, model-run test of [K136](k136-speakers-without-a-quorum.md)'s fix cut off a speaker, a viewer and the crashed core that had stood in for the teacher. The teacher rejoined on the other side and released the speaker. After the core's restart, the viewer heard the speaker again, 20 s after the release.

The core renews the grants of its old epoch without a limit. A core that keeps running does the same, and that code is older than the fix. The manual promises 1.5 s.

## No fix is possible

Three promises apply:

1. Without a quorum, current speakers stay on. The brief says so, without a time limit.
2. A grant ends 1.5 s after its release (T9).
3. A release is acknowledged within 3 s although a core or a region is lost (T15).

Call the core, the speaker, the viewer and its relay side A. From some time on, no message passes between A and the other nodes. Take three histories:

| History | Side A | The other side |
|---|---|---|
| Outage | Runs | Floor control has stopped |
| Partition | Runs | The teacher releases the speaker |
| Loss | Has stopped | The teacher releases the speaker |

The other side receives the same messages in Partition and Loss. Promise 3 makes it acknowledge the release in Loss, so it does in Partition.
Side A receives the same messages in Outage and Partition. Promise 1 makes the viewer play the speaker in Outage, so it does in Partition, which breaks promise 2.

The argument uses no property of this design, and holds with perfect clocks. A lease of any length only moves the time at which promise 1 fails. Waiting for the holder breaks promise 3,
and would keep a slot for ever after a core's death. The system keeps the brief's promise. The viewer's class stays consistent, and has at most six speakers.

Undoing the restart's seal was rejected, because it leaves the running core's case.

**Tests.** `cutOffViewerWithEpochsCore` runs the first two histories. `TestSpeakerStaysOnWithoutAQuorumForAViewerWhoIsCutOffWithTheEpochsCore` passes, and
`TestReleasedSpeakerStopsForAViewerWhoIsCutOffWithTheEpochsCore` is expected to fail.
