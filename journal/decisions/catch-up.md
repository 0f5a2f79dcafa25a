# A client that is behind

On 278ff43, a phone with 520 kbit/s and 37% loss stayed hundreds of events behind for good after a burst of 900 strokes (`event-backlog.yaml`), and a joiner had no
board after 48 s (`joiner-without-board.yaml`). There were three rules for three causes: old events had a third of the link, pages a twentieth once audio filled it,
and a snapshot replaced events only after 8,192 of them.

## The arithmetic

That link delivers about 290 kbit/s. The strokes go on at 70 kbit/s, and the burst is 1,760 kbit. Catching up in 30 s takes 129 kbit/s, which is 205 before loss, or 40% of the link.
A third cannot do it, whatever else is right. The joiner's page is 340 KB.

## What each change did

Simulated, six seeds of each scenario.

| Change | Result |
|---|---|
| Old events and the shown page share one lane, ahead of video | 3 of 6 backlog seeds pass, and no joiner seed |
| A snapshot when the shown page is shorter than the backlog | Nothing in these scenarios, where the strokes are on the shown page. After a page turn, a backlog of 500 KB at 400 kbit/s is gone within 3 s instead of 10 |
| A page transfer continues at the next parent | The joiner was promoted after 18 s, and the core started the page again. In the test, a page that is 5 s into its transfer completes within 5 s of a relay's death, and did not before |
| Events and catch-up have 0.6 of a full link ahead of the speakers ([repair](repair.md)) | 7 of 7 backlog seeds pass, and 6 of 14 joiner seeds |

## Wrong guesses

- The first comparison took any snapshot that was smaller. A page is 2% smaller than its own strokes as events, so the client dropped a backlog that it could show stroke by stroke, and
  reloaded every other page. The page must now be an eighth smaller, and the backlog must take over a second.
- The comparison used the relay's delayed state, which advanced only when another event arrived. After the last event it never became true.
- Keeping the page request at the first parent would need no checksum. But two parents then fill one narrow link without a common budget, and it does not help when the first parent dies.

Two parents encode a page at different events, so their images differ. Strokes are appended, though, so only the first fragment, which has their count, and the end change.
The child sends the checksum of the fragments between. An erase or an undo among them restarts the transfer.

## The same image at the next parent

The failing joiner seeds were those in which the joiner was promoted before its page was complete. The core's image was newer than the relay's, so it repeated the
strokes that the client had had as events since its join: 500 KB instead of 340, of which the link delivers about 550 in the whole run.

| Option | Result |
|---|---|
| Leave out the strokes that later events created | Not built. It works only if those events are all draws, and it cannot restore the undo records that they displaced |
| The client splices its own copy of the later strokes into the image | Not built. The stream layer would have to keep events and know the board |
| **Checkpoints:** encode a page before it changes, every 30 s, and replay the log from there to the client's image | Exact for every operation, and the client only names the index. 14 of 14 seeds pass, against 6 |

A node rebuilds at most one image a second for a class, and none over 1 MiB. Otherwise it sends its newest, as before.

## The window of events

Swarm seed 120900 reported `lost_events`: after an outage a viewer stayed 600 events behind for 20 s, although its link had room for ten times their rate. The first guess was
the estimator, which overfilled the link's policer threefold. That raised the loss to 75%, but the limit was the window. It held 256 events of about 45 bytes from the oldest
unacknowledged one, whose repair took up to 3 s. A window of 500 passed the seed, but would also queue twice as many large strokes that a snapshot could replace.
Now up to four small old events share an item.

With 39% loss behind a policer, `small-event-backlog.yaml` failed 1 of 10 seeds before and none after. At 180 strokes a second, 1 of 10 failed both before and after.

Seed 121358 failed on `d1fc049`, where a viewer on a full link of about 400 kbit/s with 39% loss never cleared its backlog. It has passed since `d648dfb`, as do 24 seeds of its file.
The commit that fixed it was not isolated.

## A policer that passes no page

Swarm seed 30007506, run with other seeds, left a speaker without a page of 10 KB for 30 s. The core sent three times the policer's rate, so its bucket never had the tokens for
a full datagram. The estimator looks for lost tails of batches, but the stage's batches have two or three packets, and their small tails passed. It now also scores each pair of
neighbours of unequal size by which one was lost.

| Simulated | Before | After |
|---|---|---|
| Seeds of that file with `lost_events`, of 20 | 2 | 0 |
| `experiments/policed-stage.yaml`, 12 seeds: the teacher's audio on time on stage | 94.8% | 99.89% |
| The same: bytes per media byte | 4.9 | 3.4 |

On reference links, 16 seeds of 25 viewers gave the same rows of T1, T2, T3, T5 and T18 before and after.
