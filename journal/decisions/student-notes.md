# Students' notes come from the gateways

**Problem.** A late student saw "Page 2 of 13" and could not turn back, and `board.pdf` refused students.

| Option | For | Against |
|---|---|---|
| Browse the client's own copy of the board | No request, and it works without a quorum | The client does not know which pages were shown before it joined, so the class's state and the wire would need that set. A WHEP viewer has only the current page |
| Open `board.pdf?pages=shown` to students | No new operation | One rendering for each request, and the whole lesson for one page |
| Read single pages from a gateway (chosen) | Every kind of viewer has it, and floor control's set of shown pages is the only rule | It needs a gateway and a quorum |

Only the chosen option was built.

**Load.** A gateway shares each read through one cache of at most 256 MiB. A running class costs it three reads of floor control every 2 s while anybody
browses, and one read for each slide. An ended class's board, PDF and attendance are read once in ten minutes. In `TestStudentsReadOnlyShownPagesAndTheirOwnResults`,
500 further requests cause no read (measured). The whole board is read, although a request needs one page. That is wasteful for a board of many megabytes.

**The end.** A student can learn of the end before the cache does. The PDF and the results therefore look a second time, after the entry has expired, before they answer 409.

**The first download.** The notes' code is part of `page.js`. In return, the teacher's and moderators' controls left it: it shrank from 50.1 to 34.9 KB with Brotli (measured).
The entry point is bundled twice, and `page.js` loads `staff.js` for those roles, which costs them one more request. Shared chunks would have cost the student one.
