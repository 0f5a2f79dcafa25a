# The late joiner's snapshot

## Problem

A snapshot was one blob with the stage and every page. Nothing but the teacher's audio played before its last byte. For 50,000
strokes of 30 points (8 MB) at 400 kbit/s and 25% loss, that is at least 3.6 minutes (calculated). The relay encoded the whole
board on its worker every 2 s while joiners came (7 to 9 ms, measured), and a viewer that pinged without acknowledging kept its
own encoding alive, up to 48 MiB each. Fragments also shared a lane with events, so an event could wait behind them.

## Options

| Option | Verdict |
|---|---|
| Replay the log instead of a snapshot | Larger than the board, and in the wrong order: the shown page comes last |
| All pages as of the snapshot's event | The relay must freeze that state for each joiner for minutes: copy-on-write pages, and unbounded pins |
| **A header, then each page as of any later event** | Chosen. The relay encodes from its live state, and the joiner replays what it deferred |
| Pages only on demand | Every return to an old page freezes the video for a round trip and a page, and F10 asks for all pages |
| The parent pushes pages after the header, unasked | Saves a round trip. But a relay has two parents and a viewer can change its one, so the child must be able to ask anyway. Not built |
| One request for each page | 250 round trips. One request with a bitmap is as simple |

Only the chosen option was built. Figures are in `docs/floor.md`.

## What was not obvious

- **Pages were not independent.** A draw on a full board discards the undo history of every page, which a state with missing
  pages cannot predict. Floor control now marks that draw in the event. `TestPagesOfAnyAgeCompleteAHeader` covers it.
- **A shared image needs an index for each reader.** A page that has not changed since event 100 is valid at 100 and at 5,000,
  but a child can only reject a stale image if it is labelled with an index at or after its snapshot. So the bytes are shared
  and the fragment headers are not. That costs a copy of 1 KB for each fragment.
- **Background pages must not count as essential traffic.** The video budget is the capacity less audio and messages. With pages
  in that sum, the background would take the place of a layer. They now have their own lane, outside it.
- **The shown page starves the video that was started beside it,** which then waited for one or two keyframes. Over 12 joiners at
  400 kbit/s and 25% loss (simulated), the median from page to picture was 1.95 s. Resetting the upgrade timer, restarting the video when
  the last fragment was queued, and slowing the other pages did not help. Restarting from the cached keyframe once the page is
  *acknowledged* gives 0.4 s; the worst of the 12 is still 3.8 s.
- **The list of bans outgrows a datagram too.** It travels as page 256, instead of through a second mechanism.
- **A core can take its header from its peer and then lose the peer.** Floor control's snapshot is then behind the core's
  events and was ignored. The core now takes the missing pages from it.

## Limits

- The teacher's video waits for the shown page, because T10 allows no frame before its strokes. One page with all 50,000 strokes
  therefore still costs a narrow link minutes of video, though not of audio.
- Points are not compressed. Delta coding would perhaps halve a page; it was not tried.
- A change of parent restarts the page in transfer.
