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

## Independent review of seven readings

A second engineer, who wrote neither the checker nor the media plane, compared seven readings with the exact
words of the targets. The rule was to change the checker only where those words say otherwise.
`reading_test.go` pins both sides of each change.

All figures are **simulated**: the product at 059fa0e, `classroom-bench sim scenarios/lesson.yaml --viewers 72
--seeds 24`, pooled, with the same traces before and after. No figure between two clean links changed.

| | Reading | Verdict | Before | After |
|---|---|---|---|---|
| a | Settling up requires 300 ms also below 1 Mbit/s | changed | `settled_up_max`: never (fair, poor, bad) | 4,593 ms, never, 7,832 ms |
| b | Each client link gets the whole interval for its chances | changed | stage audio, bad listener and fair speaker: 96.56%, with 4.4% excused | 98.15%, with 6.0% excused; 92.27% without excuses in both |
| c | A frame of any voice that is lost in a handoff is skipped speech | kept | clean listener, bad speaker: 1,029 frames | 670, through (b) |
| d | `viewers_on_time` is enforced in each link class | changed | 100, 98.96, 95.83, 81.02% | 97.07% over all; it still fails |
| e | One adaptation of the delay is creep | changed for phones | fair 416, poor 120, bad 23 ms | 13, 3, 4 ms |
| f | Student video is expected whatever the speaker's uplink | changed, without effect on the reference links | | identical sample counts |
| g | Decoded tracks are kept; teachers have 3 Mbit/s up | both accepted | | |

**(a)** T5 says of links below 1 Mbit/s "report it and hold T1". T6 does not define "settled", and defining it
as 300 ms brought back the requirement that T5 lifts. Such a speaker now also settles by the rule for the way
down: 25 frames within 25 ms of each other and within 1 s. It must have announced that it is on stage, or a
client that ignored its promotion would settle at once. The 5 s limit stays. A side effect: these handoffs used
to run into the 10 s timeout, and now end after 5 s like all others, so T6 judges about 10% fewer frames on bad
links. T1 still judges them.

**(b)** A chance is a slot that "would have delivered a packet in time", and the deadlines run from capture to
play. An uplink slot that delivers 1 ms before the deadline, to a listener 80 ms away, is not in time. A downlink
slot before the frame can have left the speaker's link is no chance that the frame had. The old reading failed
frames that no implementation could deliver, which is what the rule exists to prevent. Each link now leaves the
other its *minimum* delay. The backbone, queues and processing get nothing: the first is the product's choice of
route, and the targets exclude the second. This is the least certain verdict, because "excused only if" permits
a stricter checker. It moves five rows between two lossy links from below 99% to above, so quote the
figure without excuses beside them. Between clean links at least 11 slots remain, and nine of them are lost with a
probability below 10^-16. Requests follow the same rule. The review also found that a skipped frame was excused on
the uplink by the 1 s deadline whenever the listener's delay exceeded 300 ms, against the documented rule. The
record now holds the time of the third chance, so every deadline is exact. `audio_gaps` still ignores the
teacher's uplink, which is stricter.

**(c)** T6 says "no speech skipped" with no allowance and no restriction to the teacher, and "an excused frame
counts as no gap or skip" implies that any other missing frame does. T5's 1% is a limit of another line. It is a
hard line, but it is the line. The rows by the speaker's link class show whose uplink lost the frame.

**(d)** "99.9% of teacher frames in every link class, and 99.5% of viewers each get 99%": the qualifier belongs
to the first clause, and the targets repeat it wherever they mean it. The share is now enforced over the enforced
link classes together, and still reported for each. With one enforced link class nothing changes.

**(e)** The line is "no creep over a lesson". Creep is growth that goes on, and a delay that adapts to a lossy
link is required elsewhere. Moving the baseline later was rejected, because the first long burst can come at any
time. A phone's largest rise over 4 s is now left out and the rest is extrapolated to the whole presence, so
steady growth has the same value as before and two steps fail. Clean links get no allowance. The old figure is
still reported, as `delay_growth_p90`.

**(f)** T2 expects student video "where it fits", and T1 speakers' audio "where the link carries it". That covers
the speaker's uplink too, by the same formula. But the only live audio on an uplink is the speaker's own:
1.5 × 132 kbit/s ÷ 0.6 = 330 kbit/s, below the narrowest reference cap of 400 kbit/s. So every reference speaker's
video stays expected, and only a narrower custom uplink is exempt.

**(g)** A track that is decoded but not displayed holds the decoder's references. Dropping it produced false
`broken_references`, and keeping it hides nothing: marks come only from displayed frames, and an open freeze is
judged at the end. The teacher's link is "clean", which means "2 Mbit/s or more", so 3 Mbit/s is inside the
class. Simulcast needs 1.5 × 1,832 ÷ 0.99 = 2.78 Mbit/s by the targets' own rule, and T3 judges by the viewer's
link alone. The floor raises 12.6% of the draws (ln 1.5 ÷ ln 25) and can only add load. It leaves a teacher
between 2 and 3 Mbit/s untested unless a scenario's `link_changes` sets such a cap.

## Exemptions that were too wide

A review found four rules more lenient than the targets. Each had been added to silence a false alarm of the swarm.

| Rule | Now |
|---|---|
| A client that left during any fault skipped `lost_events` and the lost hands | It is owed what a live path could deliver, by the oracle of T19 |
| A tap within 3 s of a leader's fault was timed from the end of those 3 s, so most were T8 passes of 0 ms | Until the class acknowledges a write again, it is a sample of `hands_resumed_max`. From then on T8 applies in full |
| T12 applied for 3 s after the quorum's return | It ends with the return, and the rule above follows |
| A quiz's answer had 3 s for 10 s after a leader's fault. One that took over 2 s could be missing from the histogram, and a late one could be accepted near a clock step | It is timed like a tap. It may be missing or refused only if it was unanswered when the reveal was due, or met a clock step. A late one is never accepted |

A timely answer may still be refused if no node could be reached before the reveal. Accepting it would let a student answer with the result in hand.

| Seed | Cause |
|---|---|
| 9002853, `hand_queue_errors` | The checker. A resumed client tapped and applied an old invitation in one microsecond, and records were matched by time |
| 7100104, `hand_answer_errors` | The product. Copies of a forbidden request counted as new requests, so the next hand was refused for its rate |
| 30000703, `hand_answer_errors` | The product. The taps of a long outage left together, and the last ones were refused for their rate. A tap now replaces those that found no connection |
| 30002369 and 30005422, `quiz_histogram_errors` | The checker. It lacked the class time of a client that had played nothing, and expected a quiz that opened 93 ms before the end |
| 30005993, `quiz_answer_errors` | The product. A timed quiz accepted late answers while its opening had no final stamp. They now wait for it |
| 30010714, `quiz_answer_errors` | The product. The refusal of a late second tap also barred the timely first one, which it had overtaken |
| 30013087, `quiz_answer_errors` | The product. A relay without the class clock signed no arrival time, and kept that empty receipt for later attempts |
| 30040337 and 30040446, quiz rows | A node's monotonic clock jumped by minutes, the class clock followed, and the quiz was revealed early. Students who still had the old clock tapped over 2 s later. The exemption for a step now covers the quiz from its opening. This widens it, and `docs/guarantees.md` states the limit |
