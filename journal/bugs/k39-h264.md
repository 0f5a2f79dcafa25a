# K39: valid H.264 from WHIP gave no picture, and no problem was reported

Found by independent, model-run tests of the connectors, and of the code against its libraries' source.

| Symptom | Cause | Fix |
|---|---|---|
| With two PPSs, 0 of 285 frames decoded | Only the last SPS and PPS were kept, and pion's payloader did the same for WHEP | A keyframe gets the newest set of every ID. WHEP sends each in its own packet |
| A PPS that changed between keyframes was removed | Sets went only into keyframes | The next picture carries it, and is not discardable |
| A marker on each slice gave partial frames | The marker ended a frame | After the first such picture, the next timestamp does. Slices with different timestamps are reported |
| With intra refresh, a joiner got no picture | Any frame counted as playable | Three ignored keyframe requests are a reported problem |
| A stopped lowest layer was not reported | The layers shared one record of health | Each has its own |
| Unfinished FU-A fragments had no size limit | pion holds them | They count toward the frame |

Requests are counted, and not the time since the keyframe, so that an encoder's pause is no false alarm. An upper layer without packets is
not reported: encoders pause one on a narrow uplink, and its viewers get a lower layer.

**Cost.** One frame of delay for an encoder that marks each slice. One more WHEP packet for each keyframe.

**Tests.** `TestEveryParameterSetReachesTheDecoder`, and `internal/gateway/bridge/publisher_test.go`.
