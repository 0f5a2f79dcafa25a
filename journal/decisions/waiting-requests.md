# Requests that wait: listings, the outbox and quiz receipts

Three wrong answers of 278ff43 had one thing in common: the code assumed that a request is answered at once.

## Listing hands

The teacher paged by offset. A hand lowered ahead of the offset shifted the queue, so the next page skipped a student
(`hand-list-paging.yaml`). One page a round trip also gave only 440 hands a second.

| Option | Why not, or its result |
|---|---|
| A snapshot of the queue kept at the leader for each listing | Needs a lifetime, and is lost with the leader |
| One large answer, fragmented like a page | Every hop needs another transfer, and 12,000 hands are 400 KB in one log result |
| The last user as the cursor | That user can lower the hand too |
| **A serial number for each raise, and ranges of them** | Kept. A range does not shift, and ranges can be read in parallel |

The first answer names the range that remains, and the reader splits it among 16 requests. 12,000 hands of 33 bytes take 28 round trips instead of about 420
(`go test -v ./internal/floor -run Listing`, counted). More requests would put over 16 KB of answers in front of a moderator's audio.

The queue was a linked list. It is now a slice ordered by number, so a cursor and a position are binary searches, and a removal moves at most 240 KB.

`Client.ListHands(offset)` could have stayed a page, beside a new method. Then every existing paging loop would have stayed wrong. It now returns the rest
of the queue, which makes those loops right.

A first encoding put the range at the end of a request "if bytes remain". The test that no prefix of a message decodes caught that, and it became a flag.

## The outbox

Every pending request was repeated each second. At 25 strokes a second and 40 s without quorum that is 2 Mbit/s before redundancy, and the teacher's video froze for 16 s.

| Option | Why not, or its result |
|---|---|
| Exponential backoff for each request | Still proportional to their number, and a failover repeats all at once |
| Repeat only the oldest | A new node lacks the others, and gets one a round trip |
| A window of unanswered bytes | The window itself is repeated each second, so it must be small, which slows bursts |
| **A budget that answers restore twice over** | Kept. Without answers, 2 KB/s whatever waits. With them, it doubles every round trip |

`strokes-without-quorum.yaml` has no frozen video with it (simulated, three seeds). A first budget of 32 KB failed the test in which 400 strokes are answered within
500 ms, so it is 80 KB, which is also about what a session's lane holds. Strokes have a budget of their own; with one budget, an invitation waited behind 1,000 strokes and missed T12.
That last point is reasoned and pinned by a unit test, and was not run as a scenario.

## Quiz answers

An answer chosen in time waited at a relay without quorum, while the majority revealed the result. It was then refused.

| Option | Why not, or its result |
|---|---|
| Trust the client's time after the reveal | A modified client reads the result and backdates |
| Delay the reveal until every relay reports | Any dead relay would hold the class |
| Trust the relay's arrival time | Right at that relay. But when a partition heals, the client may first reach another relay, which sees a late arrival |
| **The same, signed, and carried by the client** | Kept. The pending answer has the receipt |

A refusal after the reveal is recorded, because the first relay may still hold a copy, and a refusal must be final.

Left open: a modified client at a relay that has no quorum from the close until 10 s after the reveal can collect a receipt for every option, and let the wrong ones expire.

## Pending answers

Only promotions were reported as pending, so a hand got no answer without quorum. Now every request but a stroke is, after 150 ms. Answering at once would double
a storm's answers, and 280 ms, as for promotions, leaves a bad link too little of T12's 500 ms.
