# How viewers are judged in bounded memory

**Problem.** A run has up to 400,000 viewers that each put out 80 to 400 frames a second. The checker must
count frames that were never played, including those of a viewer that never connects or stops, and must
tell trimmed silence from skipped speech. Its cost is taken from the load generator.

## Options

Only the last was built. The figures of the others are estimates.

| Option | Memory per viewer | Result |
|---|---|---|
| Log every output and judge afterwards | 16 bytes a frame: 17 MB for 90 minutes at 200 frames/s | 7 TB for the full audience |
| Count gaps from the counters in payloads | constant | Blind before the first and after the last frame of each voice, which is where a late handoff or a dead relay shows. It cannot tell which missing frames the speaker's uplink excuses |
| Regenerate the publishers' frames from their seeds | constant | Stage changes depend on the run, so speakers' frames cannot be regenerated |
| **A 2-byte mark per frame, compared with the publishers' records 5 s later** | about 2 KB of marks | One code path for played and missing frames. A process without the publishers keeps its marks until the records are merged |

Measured: 196 to 206 ns for each audio frame, with no allocation, on a busy shared machine. The profile
gives 44% to verifying the payload (checksum on cold memory, varints), 26% to recording and 30% to the later
comparison. The aim was 100 ns, which holds only without verification. At 200 frames/s this is 4% of a
core for each 1,000 viewers before the checksums of video, so it was left there.

## Decisions within it

- **Promises about final stamps need no state per viewer.** The final stamp is known only to the author, and
  later than a viewer acts. So the class record keeps, for each event, the latest teacher's frame that any
  client displayed without it, and for each publication the range of capture times that any client played.
  Maxima merge across machines, and one audit compares them with the stamps. The price is that a failure names
  the event and not the viewer.
- **Concealed silence fails.** Not expecting silent frames at all is simpler, but a sixth of the frames are
  silent and a relay could drop them unnoticed. The length of the hole in the output decides instead.
- **Histograms have exact 1 ms buckets.** With logarithmic buckets, a quantile near a limit would pass or
  fail by its bucket's edge. A histogram grows only to its largest sample, typically 8 KB.
- **Speakers' frames are reported by both link classes.** Otherwise a speaker on a bad uplink fails the
  zero-tolerance checks of listeners on clean links.
- **Drift takes the closer of two neighboring reference frames.** Trimming silence changes the delay of all
  voices at one instant, and the order of the calls at that instant would otherwise show as drift.
- **"No creep" has no figure in the targets.** It is 50 ms at the 90th percentile of viewers. An uncorrected
  clock at 100 ppm reaches that in 8 minutes, so a 40 s scenario detects only faster creep.
