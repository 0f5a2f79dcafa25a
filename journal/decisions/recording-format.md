# The format of a recording

## Problem

A recording must be cacheable, seekable and small, must allow one voice to be erased, and must hold only what students saw.

## Options

Only the chosen options were built. The others were rejected by reasoning, and have no measurements.

| Question | Chosen | Rejected |
|---|---|---|
| Segment boundaries | Every 4 s of class time, so that two recorders cut alike without talking | At keyframes: a recorder that lacks one cuts elsewhere. The price is that a seek in video can need the previous segment |
| Frames | An own encoding with differences. By calculation, a frame of 20 ms costs 6 bytes, so 90 minutes at 32 kbit/s take 23.2 MB | The wire's encoding, which repeats the stream and the time, and changes with the protocol |
| Final stamps | A watch of floor control, restarted whenever more events are final | The stream's events, whose stamps can be provisional. They only decide which frames of speakers stay |
| Unshown pages | An entry without its event, and a checkpoint of the visible page at each turn | Storing everything and filtering at replay, which a cache cannot do |
| Gaps | Derived from sequence numbers, indexes and a track of coverage | Stored markers: a dead recorder writes none, and the other copy can make one false |

## A wrong guess

Checkpoints lack the undo history, which can hold strokes that nobody saw. The first version stored the undo of a draw as an erase. The seeded
property test failed at its first seed: an undo forgets the stroke, an erase keeps it hidden, and a later draw with that ID tells them apart.
The undo of a draw is now stored as it is, and every other undo carries a checkpoint.

## Open

A recorder that falls more than 1,024 events behind gets a snapshot, which is a gap unless the other has those events.
