# Replay, rewind and export

## Problem

A recording is many small objects at two recorders, either of which can be incomplete. A phone must seek in it within 1 s, play it at 0.75× to 2×,
keep it offline, and pass from it into the live class without losing or repeating a word.

## Options

Only the chosen options were built. The others were rejected by reasoning, and have no measurements. In particular, the live player was not
compared with the media element on a phone.

| Question | Chosen | Rejected |
|---|---|---|
| Who derives the files | The gateway, from the union of the recorders' objects. The nearest recorder sends data, and the others only names | One recorder: after an empty restart it would answer with half a lecture |
| The index | A summary of each 32 s, which a recorder derives and caches. Summaries merge by union | A stored index, which every late object and every erasure would outdate |
| Audio | One media element for each slot, fed with WebM that the page wraps around the Opus frames | The live player. It needs the WebAssembly module, and its time scaling is made for 0.8× to 1.25× |
| Video | The live page's WebCodecs decoders, timed by the audio element | A video element, which needs one container for VP8 and another for H.264 |
| The last seconds of a rewind | The session diverts its frames to the player, which returns in a pause of the speech | Shorter segments. Any length leaves a jump, and 4 s segments arrive up to 5.5 s late |
| Caching | Private responses, and a proxy that asks the gateway about each token | Signed public URLs, which a banned student keeps until they expire |
| Unpublishing and erasure | Settings in floor control's directory | Marker objects. A recorder that was down would serve the recording again if the other then died |
| Time replayed | Each device reports its total, and objects merge by maximum | Increments, which a retry doubles; floor control, whose log would grow for weeks after a class |
| The board in an export | Raw pictures in IVF, only at changes | A picture for each frame: 373 GB through a pipe for 90 minutes, by calculation |

## Results

`docs/performance.md` has the current figures. In a rewind test, 213 replayed syllables of 100 ms and the live ones after them had no skip and no repeat.

## Wrong guesses

- The first estimate of a download was 26.7 MB, and the files had 29.1 MB. It had left out the states and the index of strokes.
- The demo's "32 kbit/s" speech has 42 kbit/s, and 90 minutes of it took 35.4 MB. T26's 30 MB holds only at the reference bit rate. Its goal of 15 MB
  needs transcoding.
- The swarm failed `recording_unmarked_gaps` in 3 of 400 seeds, by one to three frames each. Coverage is in heartbeat time, and a frame is captured
  before it arrives, so a gap now starts one second earlier for captures.
- A recording whose recorders died before the end of the class had no gap, because no later entry bounded one. The directory's end time now does.
- At a takeover by a second device, viewers heard up to four frames that the recorders' path had already cut off. The time between the two sessions
  is now a gap. Where they overlap, the recording has one session's audio, so the check no longer expects a gap there.
- A recorder that first returned after more than 1,024 events took its snapshot for the start of the class, and marked no missing audio before it.

## Speech after a release (K81)

Swarm seeds 2090080, 2091433 and 2091535 stored 0.06 to 0.74 s of a speaker's audio from after the release. The recorder used the viewers' rule,
which plays 1.5 s past the newest watermark. A partition then kept the release from it until the segment was written.

| Option | Result |
|---|---|
| Also end a turn at floor control's final stamp | All three seeds still failed, because the segment was already written |
| Store only up to the newest watermark, and keep the next 1.5 s in memory until a watermark or the release decides (chosen) | All three pass, with the unchanged check of the stored objects |
| Gateways drop frames at or after the release's final stamp (also chosen) | Covers a recorder that follows the watermarks of a superseded holder. Alone, it left those frames on its disk, and the check had to excuse them |
| An archive trims each voice before it writes it, and trims the stored voices before it writes a release or a mute (also chosen) | No store holds both a decision and speech that it silences, so the check judges every stored frame again. Without this, `recording-of-a-superseded-epoch.yaml` keeps 231 frames |
| Trim in a periodic pass | Not built. Two archives could copy the original back and forth, and each restart would have to read every recording |
| Store nothing until floor control confirms it | Not built. A long outage of floor control would leave all speakers' audio in memory alone |

A partition can hide a mute in the same way. Floor control's events do not suffice there: they can lack an unmute from a time without a quorum, and
trimming by them would destroy speech that students heard. So each recorder stores every mute and unmute that it sees, at once, and the union decides.
If no recorder has stored an unmute by the time that its mute is written, the speech after it is removed too, which is the harmless side.

A later test found that a replay lacks about one heard frame for each unmute. That reproduces (4 of 189 frames in four unmutes), and is no loss of what a recording promises. A speaker's device sends a frame after
its capture, so the first that it sends after an unmute began during the mute. A recording goes by the capture time, and omits muted speech. Every heard frame that was captured from the unmute on is stored
(`TestRecordingHasEveryHeardFrameThatWasCapturedAfterAnUnmute`).

## A missing start (K80)

No frame said that it was a session's first, so a recording could not mark earlier ones as missing. The first byte of a frame has no free bit.
Sequences that start at 0 would collide in a subscription's list of held audio, which names no incarnation. The sequence already started near the
class time in units of 10 ms. It now starts exactly at the first capture, and the difference between the two counts the missing frames at no cost on the wire.

## A syllable lost at the end of a rewind

In one of five runs on three CPUs, the first syllable after a pause was neither replayed nor played live. The page chose the pause, told the worker to
stop diverting frames, and collected the last ones 100 ms later. A busy worker diverts more frames after that. A delay of 300 ms in that command
reproduced the loss, and is now part of the test. The worker now finds the pause itself, and reports the end of the diversion after its last frame.

## Firefox

Nine of the ten subtests of `replay.test.ts` pass in Firefox ESR 153. The rewind fails: at 1.5×, the probe does not recognize 1 to 7 of about 200
syllables. The same recording plays whole at 1×, and at 1.5× also fails outside a rewind, each time at other syllables. The first guess was
Firefox's time scaling, and it was wrong: a plain WAV file of the same voice kept all 320 syllables at 1.5×.

The stored frames show the cause. The test's teacher in Firefox loses 20 to 60 ms of capture time about twice a second. The replay puts silence into
each hole, and at 1.5× both halves of such a syllable can be shorter than the probe's 30 ms. Letting Opus conceal the holes was tried and reverted:
the one run still failed, now with a repeated syllable. [The cause](../bugs/k53-echo-suppressor.md#firefox) is the test's sound device.

Firefox also reports the failed preload of the module as a page error while the test is offline.

## A slow seek

On a phone's profile a seek took up to 1,125 ms. A trace showed that the slide's request left up to 290 ms after the state had arrived: its lookup in a
download that did not exist put it behind the drawing of the strokes. The next page's slide also shared the link with the shown one. The player now
skips that lookup, and loads slides in order. Six seeks went from 717–1,057 ms to 535–856 (measured together, one run each on three shared CPUs).

## Slides in `recording.yaml`

On real processes and three shared CPUs, seeds 61001 to 61003 pass every row of T26 and of safety. Only the last passes as a whole. The others have
0.987 slides for each page turn against the workload's 0.99, as they did before voices were trimmed (0.985 and 0.9898). [Slides and video](../bugs/slides-and-video.md#a-new-parent-started-over) has the cause and the fix.
