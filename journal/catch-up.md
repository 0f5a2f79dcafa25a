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

## Still open

The failing joiner seeds are those in which the joiner is promoted before its page is complete. The core's image is newer than the relay's, so it repeats the
strokes that the client has had as events since its join: 500 KB instead of 340, of which the link delivers about 550 in the whole run. Each further move adds to it again.
The fix is an image as of the client's snapshot. A parent can derive one by leaving out the strokes that later events created, if those events were only draws. It is not built.
