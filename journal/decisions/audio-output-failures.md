# Keeping a session alive without its audio output

## Problem

One `AudioContext` played the class, recorded the microphone and supplied the frames that carry upstream datagrams. When its
device stalled or failed, all three stopped. **Measured** at 35f0f1e9 in Chromium 156 with PulseAudio: a paused sound server
disconnected a student after 17 s, and a restarted one silenced a teacher until a click.

## Options

| Option | For | Against |
|---|---|---|
| Move the one context to a silent sink when its clock stops, and back when a probe context runs | Nothing changes in the common case | A timer decides, and a stalled machine looks like a stalled device. Opening the probe can block on the stalled audio service |
| `MediaStreamTrackGenerator` for the carrier, and `MediaStreamTrackProcessor` for the microphone | Works from Chrome 94, and needs no second context | A second capture path, and the echo suppressor would have to move out of the worklet |
| Record only in a context with the sink "none" | The simplest | That context has a timer's clock and an ordinary thread, and skips time when it is late. The suppressor would lose the output |
| **The carrier in a context with the sink "none", which also has a backup recorder** | No detection for the carrier. The common case keeps the sound card's clock and the suppressor | Needs Chrome 110. A speaker runs two recorders |

Only the last was built. The arguments against the others come from reading, not from measurements.

The worker sends the backup's frames once 12 of them have arrived without one of the primary. It counts frames and not time, so a
stall of the whole machine selects nothing. A burst counts as one frame, because a stalled worker can read one port's queue first.

## Results

All **measured** once, on a shared machine, with the scripts that found the faults.

| Fault | Before | After |
|---|---|---|
| Sound server paused for 40 s | Video stops after 17 s, four dials a second | The longest gap of video is 101 ms |
| The teacher's sound server restarts | Silence until a click | The student's longest gap of audio is 260 ms |
| The default video decoder fails | No picture in 20 s | 292 pictures |
| A watch-only page changes from Wi-Fi to cellular | Over 20 s of silence | 6.1 s |
| A WHIP encoder restarts on its UDP port | 14 s to connect | 0.2 s |

## Costs

Both **measured** on three CPUs of a shared machine. Deleting `AudioContext.prototype.sinkId` gives a page one context.

- A listener's browser needs about 5 points of a core more: 35-38% against 27-38%, in four alternating runs of 10 s.
- With five pages on those CPUs (`make bench-browser ARGS=sharedLink`), all students sometimes hear one gap. The table has each run's
  longest. The remaining gap of 70 ms is not traced, and the machine's load differed between the rows.

| Page | Longest gap in ms |
|---|---|
| At 35f0f1e9 | 90 and 100, each at one student only |
| One context | 10, 10, 10 |
| Two contexts, counting each frame of a burst | 40, 160, 70, 10, and 110-280 in four earlier runs |
| Two contexts, counting a burst as one frame | 70, 20, 10, 10 |

## Wrong guesses

- Suspending the second context while the carrier had spare frames saved nothing measurable (32-38% against 27-30%), and was removed.
- `resume()` after the context's `error` event seemed enough, and passed the script, which restarts the server at once. If the
  device is still absent, that attempt fails, and every later `resume()` does nothing. `suspend()` must precede it.
- Closing a stalled WHEP session at once is simpler. But the link can have expired, and then only the old session can recover. So
  the page keeps it until a gateway has accepted another.

## What remains

Firefox and Safari have no context without a device, and iOS interrupts every context during a call (K435). Nothing else in
those browsers yields encoded audio frames. A carrier over WebSocket or a data channel would remove the dependency.

## The other faults of the same search

**A reused address.** pion's mux looks up the source address before a check's username. Removing the old session from the mux
would end an innocent viewer whose NAT has only given an earlier port to somebody else. A mux of our own would repeat 700 lines.
`bridge/address_mux.go` moves the one address, and stops the old session's writes to it, because each write registers it again.

**A codec that the player lacks.** Ending the session would refuse audio for the sake of video. So only an offer is refused, when
the codec is known. A running session keeps its audio and gets an event.

**Old browsers.** Debian's Qt WebEngine packages contain Chromium 87 and 102. Playwright cannot drive them, so a script of 60 lines
does. Beside the reported faults, container units gave the board no width in a wide window up to Chrome 104, and `:is()` or `:has()`
in a list of selectors discarded the whole rule, including the one that hides a withheld picture. Debian and conda-forge offer no
older Chromium, so the message for older browsers is tested by deleting an API in the current one.
