# A class's lifecycle, and what a page may claim

## Where the state lives

| Fact | Source | Why |
|---|---|---|
| Title, scheduled start, away timeout | The directory | Fixed at the creation, and needed before any shard has the class |
| Started; a teacher is present | The class's log: `EventSchedule`, `EventStart` and the epoch's holder | Every page, the API and attendance then agree, also after a reload |
| "Live" on a page | The log **and** evidence of the last 2 s | Without a quorum the log goes on naming a teacher who has left |

A separate presence event from the teacher's page was the first plan. The epoch already changes hands when the teacher falls silent, so a
second signal could only have disagreed with it.

The evidence is a heartbeat whose time advances, and a watermark or teacher's audio that advances. A relay that repeats an old heartbeat, as
it does with both cores frozen, therefore proves nothing. 2 s outlasts a failover and the bursts of a link with 40% loss
(`TestLossyLinkNeverShowsTheTeacherAsAway`).

Wrong guess: any frame of the teacher counted at first. A new subscription gets the cached keyframe of a teacher who has left, so "Teacher
away" returned to "Live" for 2 s. No test saw it; a screenshot did, because resizing the window changes the layer. Only audio counts now.

## Who ends an abandoned class

The state machine has no clock, and a class without people has no core. Gateways already list the classes and end them, so each reads every
lifecycle 30 times per timeout and measures the absence on its own monotonic clock. A stamp compared with a wall clock would let one wrong
clock end every class. The index of the departure shows a teacher who came and went between two reads. A failed read restarts the timeout,
because a teacher cannot return without a quorum either. The price is that a class ends late, never early.

A class that never starts has its own timeout. The away timeout would end the class of a teacher who is 31 minutes late. A class without a
schedule has no default, because released programs create a term's classes ahead. "The scheduled start has passed" needs a wall clock, so the gateway's and the shard
leader's must agree.

Cores free the stage after 30 s, which outlasts a reload. They leave later invitations alone, since a moderator made those.

## The waiting room is the class

| Option | Why not |
|---|---|
| Poll the gateway, and join at the start | 30,000 handshakes in 2 s. Kept only for a class that does not exist yet, with one shared read a second |
| Connect without a subscription | The start needs a push to idle children, 30,000 subscriptions and a clock, all within the 2 s |
| **Join as usual; the teacher's client sends no media until the start** | Chosen. The start is the first frame, on paths that failover has kept working |

Measured with 1,500 viewers for 60 s, joins included, on two relays without GRO, one run each on a shared machine:

| | Relay CPU | Egress per viewer-hour |
|---|---|---|
| Waiting | 27 s | 7 MB |
| Live | 51 s | 398 MB |

So waiting saves 98% of the bytes and only half of the CPU: 77% of a waiting relay's profile is sending, mostly one heartbeat per viewer and
tick. Sparser heartbeats were designed and not built. They need other thresholds for lateness, lag, pings and responsiveness, which must all
change back at the first frame, and they would free only CPU that the same viewers need minutes later.

## The hand of a closed tab

| Option | Verdict |
|---|---|
| Lower it on `pagehide` | A reload fires the same event, a crash fires none, and the worker ends before it can repeat a lost request |
| Lower every absent student's hand | A program that raises a hand and disconnects would lose an acknowledged hand, against T8 |
| **The request asks for it, and floor control uses the attendance reports** | Chosen. It adds no message for each student |

## Old logs

Disk formats 1 and 2 have no events that say when a class was live, so counting only live time would have erased their attendance on
replay. The first visit report of a class carries `CountsLiveOnly`, and old reports lack it.

## Deleting a page

| Option | Verdict |
|---|---|
| Remove it, and shift the later pages | Pending strokes, uploads, page transfers and caches all name pages by index |
| Blank last pages vanish by themselves | It needs no control, but a joiner cannot tell a blank page from one that it has not loaded |
| **A set of deleted pages in the state's header** | Chosen. Indexes stay, and only the numbering skips. The strokes still count toward the board's limit |

## A speaker whose uplink has failed

Heartbeats went on arriving, so the page said "everyone can hear you" until the core closed the silent connection after 6 s. A speaker now
needs an acknowledgement from some core within 2 s of a published frame.
