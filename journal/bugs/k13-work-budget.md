# One student's packets stalled every class on a core

**Found by** an independent, model-run test of the cores and relays.

**How it showed.** Viewers of another class heard nothing while one student sent 233 acknowledgements in each datagram, or 10-byte
shards that each declared a block of 271 KB. Three audio frames whose sequence numbers were 2³²/3 apart circulated between the cores at 400 Mbit/s.

**Cause.** Limits counted completed frames, not the work that input causes. And a window of wrapping numbers forgets everything at a jump.

**Fix.**

- A person's connections to a worker share a `stream.WorkBudget`, which outlasts a reconnect. Every datagram, chunk, scan, allocation,
  parity shard and restart of a transfer is charged an estimate of its CPU time. Excess closes the connection, because the rest of
  an acknowledged datagram would otherwise be lost. Declared page sizes have their own allowance.
- After a jump of a stream's numbers, only later capture times pass.
- The publishing limit counts the frames from the other cores too, so it is no longer threefold. The teacher now has one.
- A student who may get only the teacher's audio gets no pages or slides.

The most that an honest client was charged in one second of `classtest` (simulated, with 40% loss and a teacher who offers 9.6 Mbit/s):

| Role | Charged | Budget |
|---|---|---|
| Student | 2.2 ms | 30 ms |
| Moderator | 0.7 ms | 50 ms |
| Teacher | 7.5 ms | 200 ms |

**Not done.** A cursor for the scan of `detectTailLoss` would fix one chunk only. A flood that saturates the link or the decryption
needs no ticket, and no budget stops it.

**Cost.** One token bucket operation for each datagram and chunk from a person, and 24 bytes for each person.

**Tests.** `classtest/work_budget_test.go`, and `TestDeclaredPageSizesAreChargedBeforeTheAllocation`.

Measured for all fixes of the media path together, at `0c70c17` against `a7ea9ab`: three alternating runs of `classroom-bench run scenarios/relay-load.yaml
--seed 5101` took 60.2 s of CPU time (58.5 to 62.3) against 58.3 s (56.5 to 59.3). That is 3% more, for the servers and the generator together.

## Encoding a large page

**Found by** a model-run reading of the code. A page request was charged 0.2 ms, but could make a node encode 48 MiB again whenever that image had
left the cache. And each request for a WHEP event stream encoded the shown page as JSON, while the video of the feed's other viewers waited.

**Fix.** The first person to get an image pays its size from an allowance of 128 MiB, which refills at 16 MiB a minute. Beyond it that person's pages wait,
and nothing is closed. Loss costs nothing, because repairs and restarted transfers use the cached image: an honest client pays at most one board for
each arrival at a worker. A WHEP feed keeps its last `board` message and the `draw` messages since, and gives new streams those from 128 KiB on.

An independent, model-run test showed that five rejoins beside a hidden page of 40 MB used up the allowance, and the shown page then waited for 65 s.
Hidden pages now wait from 64 MiB on (`TestHiddenPagesLeaveEncodingAllowanceForTheShownOne`).

**Rejected.** Keeping images longer: a person can still evict one. Charging WHEP sessions: a single encoding already holds the others' video.

**Cost.** A WHEP feed holds the JSON of the shown page. Each new feed is a new person at its relay, so there only the cache's 10 s bound its encodings.

**Tests.** `TestEncodingThatOnePersonCausesIsBounded`, `TestEventStreamsShareTheEncodingOfALargePage`.
