# `lost_events` failed for lossy phones whose pages were still loading

**Problem.** In lessons of six and ten minutes with several pages, `lost_events` failed for three of about 1,200 viewers, all on poor or bad links.
The row failed if a client lacked a page and had completed none for 30 s. The question was whether a load can stall for good. All figures below are simulated.

| Workload: 40 poor and bad links, ten minutes, a node fault every 30 s | Failed viewers |
|---|---|
| One page, 8 seeds | 0 of 320 |
| A page turn every two minutes, 4 seeds | 1 of 160 |
| The failed seed, 160 s longer | 0 of 40 |

**Cause.** That viewer joined at 464 s with 31% loss, and completed a page at 558 s. Video filled its link, so hidden pages loaded at their minimum of 16 kbit/s.
A page of 1,200 strokes has about 100 KB, which takes 50 s at that rate. The load was slow by design, and had not stalled. A shown page overtakes video, so nobody looked at a missing one.

**Wrong guesses.** A client never repeats a request to one parent, and a parent forgets a page after its last fragment. Neither lost a page in these runs.

**Decision.** The row's timeout is now the time that the largest missing page takes at 16 kbit/s, and still at least 30 s. No fixed timeout suits pages of every size.
A missing shown page keeps the 30 s. The first version scaled its timeout too, and so hid the slow loads of K48.
A higher minimum rate would take from the video of exactly the links that have least, for pages that nobody is looking at.
