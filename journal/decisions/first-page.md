# Nothing is public before the start

## The problem

Before the start, a teacher's page turns were events in the log, and relays released the key of whichever page was current once the log had the start.
Secrecy therefore depended on the order in which floor control got the requests of different devices and of the cores. Seven fixes ordered the start behind the
turns of one session ([1](../bugs/start-without-a-quorum.md), [2](../bugs/start-overtakes-queued-turn.md), [3](../bugs/start-reveals-another-page.md)), and left four faults:

- [K387](../bugs/k387-start-overtakes-page-turns.md): another device's earlier turns could commit after the start.
- [K369](../bugs/k369-start-without-a-quorum-hides-the-slide.md): a start without a quorum could release no key, because nobody knew its page.
- A start during a screen share revealed the last slide that the teacher had browsed, and put it in the notes.
- A reload undid a start that waited behind a turn (a part of K136).

## The rule

A turn before the start stays on its device. The start names the first page, and so does its attestation. A device sends a turn only once it has `EventStart`.

| Part | What it does |
|---|---|
| `participant/start.go` | Answers a turn before the start by itself, and gives that page to the start |
| `class.FirstPage.GetTurn` | Maps the named page, or none, to one board operation. Floor control and the clients' view both call it |
| `floor/start.go` | Commits that operation and `EventStart` in one entry. A start is never refused, so a core can always commit an attested one |
| `fanout/feed/slides.go` | Releases the named page's key once its log has reached the attestation's index |
| `GET CLASS/slides/ID` | Gives the teacher the slides that the core's window lacks |

It replaced `StartAfterBoardChange`, `class/start_order.go`, `AnnounceStart`, `WithdrawStart`, the interrupted and the canceled start, the lobby's second start button, and the queue's two holds of draws.
The design review estimated 250 fewer lines. The product's code grew by about 290 instead (counted with `git diff --shortstat`, without tests and docs), because browsing needs its own slides and view, and K379 its conversion.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What does a turn before the start get? | It is accepted without an event | An error or a refusal would break every program that turns and then starts. With the local answer, the existing simulations kept their scripts |
| And before the first snapshot? | It waits in the outbox | The first design answered it locally, because a scheduled class counts as not started until its events arrive. A program that joins a running class and turns at once would have lost the turn, with an acceptance (`TestTurnBeforeTheFirstSnapshotReachesARunningClass`) |
| What is "no page"? | The current page if it is blank, else the first blank one, else a new one behind the first page | A real state without a page changes the snapshot, the recording and every view, and leaves the question of what appears when the share ends |
| Does the attestation name the slide? | It names the page and an event index | The participant does not keep the board, so it has no slide ID. The index gives the same protection against a relay that lacks a removal (`TestAttestedStartShowsNoSlideThatTheTeacherHasReplaced`) |
| How does the teacher get a browsed slide? | Over HTTP | A window for each subscriber in the core would work without a quorum, but needs a wire field and a second cache policy |
| New page before the start | It stays in the log, and makes its page current there | That page is blank, so no order reveals anything |
| Delete page before the start | Floor control first turns away from the page | The device cannot send that turn, which could commit after the start |

## Writing from before disk format 9 (K379)

A conversion at a class's first entry of format 10 comes too late, because a core can read the snapshot before any such entry. So the snapshot of a class that waits for its start omits all strokes,
which needs no entry. The start then stores the board in `PreparedBoardFile`, and clears it with ordinary events, after which the log's state equals what the watchers have. Old entries replay unchanged.
A class that was already running under 4a4d6b9f is not converted: its students' devices have had those strokes.

## Costs and limits

- Without a quorum, a teacher who has reloaded sees only the slides around the first page, because the gateway's read is linearizable.
- A start without a quorum has no slide if the core lacks it and reaches no floor node. The core prefetches the first nine pages.
- Students prefetch the first pages' encrypted slides, and no longer those around the teacher's page. A start deep in a deck therefore loads its slide as any jump does. This was not measured.
- If New page is pending without a quorum and the teacher starts on another page, the class turns to that blank page when the quorum returns.
- A board with 1,024 pages that all have slides has no blank page, and "none" shows its first.

## Tests

`TestStartShowsOnlyThePageThatItNames`, `classtest/waiting_slides_test.go`, `TestWaitingStudentsGetNoWritingThatFormat8HasPrepared` and `web/test/start.test.ts`.
The first version of the browser test uploaded blank PDF pages. Equal images share one slide ID, so its check of the decrypted slides could not have failed. It now uploads different images.
A simulation of a relay that lacks a removal passed without the check of the index too, so a test of the buffer alone replaced it.
