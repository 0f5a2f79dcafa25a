# Storing and delivering slides

## Problem

A past paper is 10 to 300 images of about 100 KB. An acknowledged upload must survive a minority of failures without stalling a Raft group,
and 30,000 students need each image before the page turns, some at 40% loss.

## Delivery

| Option | Verdict |
|---|---|
| HTTP from gateways, with a cache | Not built. TCP stalls for seconds at 20% loss, nothing keeps it below audio, a gateway knows no bans, and one page is 3 GB through the gateways |
| The image inside the board's page image | Not built. Every joiner and relay would load all slides, a page would be encoded again after each stroke, and the teacher's video waits for the shown page |
| The child asks for each slide | Not built. The participant does not hold the board, and each turn would cause 30,000 requests |
| **The parent pushes what the child lacks** | Chosen. One request for each connection, with a bitmap. It reuses the page fragments and the bulk lane, and the chunks are encoded once for all viewers |

The first guess for the least prefetch rate was that of background pages. Simulated at 400 kbit/s and 40% loss, with only that constant changed
(`go test -v ./internal/harness/classtest -run SlidesArriveAhead`):

| Least prefetch rate | Next slide | Pictures shown, of 25 a second |
|---|---|---|
| 16 kbit/s | over 30 s | not measured |
| 32 kbit/s | 23 s | 21.9 |
| **48 kbit/s** (a later commit) | 13.4 s | 21.1 |
| 64 kbit/s | 10.5 s | 20.5 |

A teacher stays on a page of a paper for minutes, so 32 kbit/s won at first. But a failover starts a slide again, and at 40% loss some happen by
mistake, so two transfers must fit into half a minute. Resuming a slide across parents is not built. Without prefetch every turn is a jump: 0.4 s without the slide on a
clean link, and several on that one. The caps of 1 Mbit/s and 250 kbit/s are calculated: a whole audience starts at the same instant, and the board's
burst of 24 fragments a tick would triple a relay's sends.

The shown slide first went ahead of video at 1 Mbit/s, like the shown page, and an overloaded relay sent at a quarter of each rate. Real processes showed
what that costs. `experiments/slide-load.sh N 1 0` sends one prefetch and one jump in 24 s to every viewer of one relay worker (measured, three alternating valid runs
on 32 idle CPUs):

| Viewers | Slides | Relay's CPU | Teacher audio on time, bad links | Video frozen, clean / fair / bad |
|---|---|---|---|---|
| 2,000 | none | 0.67 to 0.75 | 99.96 to 99.97% | 0 / 0.2 to 0.3 / 1.5 to 1.8% |
| 2,000 | two | 0.73 to 0.75 | 99.95 to 99.96% | 0 / 4.3 to 5.4 / 8.6 to 10.9% |
| 3,500, overloaded | none | 0.87 to 0.88 | 99.93 to 99.96% | 7 to 12 / 5 to 11 / 9 to 12% |
| 3,500, overloaded | two | 0.86 to 0.89 | 99.91 to 99.93% | 27 to 38 / 24 to 38 / 30 to 42% |

Audio held, but lossy viewers' video froze. In the simulator, with 60 links of 0.4 to 5 Mbit/s and 5 to 40% loss, a turn with its prefetch froze 0.01 s a viewer, so the cause was the jump:

| The shown slide's least share of what audio leaves | Video frozen for each viewer | Page without its slide, median / p90 |
|---|---|---|
| All, up to 1 Mbit/s | 0.85 to 0.90 s | 0.4 / 2.0 s |
| **Half** | 0.06 to 0.10 s | 1.0 / 4.1 s |
| 0.35 | 0.01 to 0.03 s | 1.6 / 6.1 s |
| 0.25 | 0.01 s | 2.3 / 8.8 s |

An overloaded relay now also prefetches at only 8 kbit/s. After both changes, 300 viewers on a shared machine had 0 to 0.1% frozen on fair links and 3.9 to 5.3% on bad ones,
against 0.1 to 0.2% and 1.6 to 2.2% without slides (two valid runs each, and one void). **The runs with 2,000 and 3,500 viewers were not repeated,** so the gain under overload is not measured.

In Chromium at 40% loss and a round trip of 80 ms, five turns showed the next slide 0.90 to 0.94 s after the key, which is the playout delay. Five jumps took
1.0 to 1.9 s; the test file repeated its pages, so some of those slides may have been cached (measured, one run).

### A burst at each page turn

At a turn, every viewer started on the slide after the next at 250 kbit/s. That doubled the traffic of an audience on the data saver for 5 s, and overloaded
a machine in a long run ([evening](../measurements/evening.md)). A lower rate would keep each viewer on short ticks for five times as long. So each student now waits for
a fixed random delay of up to 20 s, which cuts the burst to a quarter (calculated). The shown and the next slide never wait.
The cost: two turns within 5 s can now find the second slide incomplete, which then arrives like a jump.

## Storage

| Option | Verdict |
|---|---|
| Files beside Raft, written to a majority by the gateway | Not built. It needs its own repair, backup and deletion: a second mechanism |
| Bytes in the class's part | Not built. The part is encoded on the node's goroutine at every snapshot, and 48 MiB already exceeds the election timeout |
| One entry for each image | Not built. Heartbeats share its TCP connection. From an initial window of 14 KB, 512 KiB take six round trips, 420 ms at 70 ms, against a timeout of 200 ms (calculated) |
| **Entries of 32 KiB, and one part for each image** | Chosen. Between regions an upload is bound by the round trip, to about 300 KB/s (calculated), which is above what the page renders |

What was not obvious:

- **Parts of one snapshot have different ages.** So every decision reads only the class's table of images, and a chunk is appended whenever that table lists its
  image, even if the class ignores the entry. A test that replays the log onto parts of random ages found that a slide restored before its class's tombstone
  was never deleted.
- **Deleted slides stayed on disk,** because the next snapshot waits for as many log bytes as the last one wrote. Their deletion now starts one.
- **A follower that was behind fetched every part again.** It now names its own snapshot's index, and gets only newer parts.
- **256 pages were too few.** The board has 1,024. Transfers keep 256 for the exclusions, so that the documented protocol still holds for a class without slides.
- **Choosing a joiner's next page was quadratic,** which did not matter with a few pages. For 300 it cost a relay 1.0 to 1.2 ms a joiner. Iterating over
  the set's bits and indexing the encodings makes that 27 to 44 µs (measured: `go test -bench Deck ./internal/fanout`).

The price is memory: every replica holds every slide of its shards. Keeping them only on disk needs reads in `replica.Disk`, and was left out.

## Rendering

PDF.js runs in the teacher's page, because Go has no maintained PDF renderer without cgo. It is 445 KB with Brotli, and no student loads it. Its image decoders
must be served too: a scan in CCITT or JPEG 2000 loads them. Measured once in Chromium, on two CPUs shared with the cluster and a student:

| File | Result |
|---|---|
| A manual of 324 pages | 194 s in all; median 120 KB, at most 149 KB |
| Scans at 300 dpi as JPEG, CCITT and JPEG 2000 in one PDF | 55 to 68 KB each, 4.3 s in all |
| An owner password only; a rotated page; a CMYK JPEG; a 16-bit PNG; a JPEG named `.PDF` | Shown correctly |
| AES-256 with a user password; half of a PDF; an empty file; a TIFF | The right message within 1 s |

An A4 page inside the board's 16:9 would be 146 pixels wide on a phone, so a page takes its slide's aspect ratio. The zoom buttons first lay over the page,
and covered a formula on a phone held sideways. They now have their own row or column. The new buttons also filled the toolbar, so that "Saving…" wrapped it
and moved the board in the middle of a stroke; only a screenshot showed the kink. The indicator is now in the header, and a stroke keeps the board's position at its start.
