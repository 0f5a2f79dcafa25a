# Two recorders that merge by union

## Problem

Parents buffer one second of audio, and a lecture cannot be recomputed. One recorder's death, full disk or damaged file must lose nothing.

## Options

Only the chosen options were built, so the others have no measurements.

| Question | Chosen | Rejected |
|---|---|---|
| Receiving | A relay worker inside the recorder's process, which already has two parents and their failover | A second user of the relay's parent selection, which would repeat the handling of replaced cores |
| Merging | Names hold the content's hash, and recorders exchange missing names. Equal segments cost no transfer | Rewriting a segment with the other's frames, which breaks immutability and needs a leader |
| Comparing | Each second, a digest for each class, then for each 32 s, then names. No step is remembered, so a restart needs no recovery | A queue of unsent objects, which an empty disk or a damaged file bypasses |
| Deleting | Each recorder cycles through the directory's ended classes, and copies only classes that it lists as not deleted | A message from the gateway, which a recorder that is down misses |

## A trap

Parents report each child node to floor control, which then expects that node's attendance reports and quiz answers. A killed recorder would
look like a relay that lost its students. So parents omit recorders, and the recorder's relay worker reports nothing.

## Results

Measured on real processes, on loopback: after one recorder was killed and emptied, floor control was paused for 2 s and the other recorder was
restarted, both copies were equal, and had every published frame of the audio and the lowest layer, and every event that a viewer applied.

## Open

A segment that differs by one frame is stored twice. The exchange has goroutines, so the simulator cannot run it. Verification takes 2% of the
time, so a pass over a large store is slow. A power loss is tested on a simulated file system, before each of its operations.
