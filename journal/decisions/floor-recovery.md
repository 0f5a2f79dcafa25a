# Restarting a replica on any disk

## Problem

Raft assumes that a replica remembers its votes and acknowledgements. An old disk looks healthy, so every start must be treated as a
possible loss. With recovery switched off from a test, the sixth short schedule elects a leader without an acknowledged event.

## Options

| Option | Verdict |
|---|---|
| Rejoin under a new Raft ID, as a learner | Covers only a disk that is visibly empty, and a membership change needs the quorum that a restart of all replicas lacks |
| Take the highest term and newest log from a majority of recovered peers | The original plan. **Unsafe with five replicas**, see below |
| Take them from all peers | Safe, but with one node down for good, no other could ever restart |
| **All peers, or a marker that a leader commits without the replica** | Chosen |

The model's counterexample for a majority's reports: node 0 campaigns and gets node 1's vote. Node 1 loses its disk and asks nodes 2, 3
and 4, which have not heard of that term. Node 0 then wins with node 2's vote, and node 4 wins the same term with the votes of 1 and 3.
Moving to the next term only moves the problem, because a candidate can be several terms ahead of a majority.

The marker closes this. It is created after the restart and is on a majority that excludes the replica. A candidate that holds a forgotten
vote began before the marker, lacks it, and cannot win. A forgotten acknowledgement is for an earlier index, which the marker commits.
Reports from all peers are safe because they include that candidate itself. They are collected again whenever a peer shows a new
incarnation, since otherwise an entry could move from a replica not yet asked to one already asked.

Simulated with 20 ms round trips: a new cluster has a leader 84 ms after its last node starts, and a wiped replica of five catches up in
193 ms while another is down.

## What the library assumes

- A leader never lowers a follower's progress. Removing and adding the follower locally would commit with a smaller quorum in between, so
  the group changes its term, and only if the follower really lacks acknowledged entries.
- A heartbeat's commit index relies on that progress, and could commit an old disk's overwritten entries. The follower caps it at what
  it has acknowledged since its start.
- A vote could reach a later incarnation that campaigns in the same term with another log. Votes echo the incarnation.

## Failures on the way

- **Two of the first 10,000 schedules never finished** (seeds 491 and 793). With two wiped followers, the leader kept handing over to one
  whose recorded progress was complete but who could not campaign, and a transfer blocks the marker that would have revealed this. It
  now skips recovering followers and tries once. After that, seeds 0 to 10,199 passed.
- **One of the next 10,200 waited for an operator** (seed 13970). A replica counted as caught up before the deletion of its loss flag was
  durable, so a restart brought the flag back. With that fixed, seeds 10,200 to 20,399 passed.
- **A replica that returned after a forced recovery never caught up,** because it had committed entries that the group had dropped.
  An instruction to wipe it first would have been no fix. A forced recovery now starts an epoch of terms.
- **Pebble opened a store with a damaged manifest without an error,** and without its older tables. It was noticed only because the header
  was in one of them. Such a state never existed, so recovery does not cover it. Each write now adds 1 to a merged sum.
- Pebble treats a failed log write as fatal, so a full disk is turned into a blocked write below Pebble. This was tested with injected
  `ENOSPC`, not on a full file system. A leader with a blocked write keeps sending heartbeats but cannot apply, so after 1 s it goes silent.
- The planted bugs first showed mostly as timeouts: retries refill the lost indexes with other events. Comparing the newest leader's
  state with the cores' at each step turned them into safety violations within six schedules.

## Models

The recovery model makes a request and its response one step, reads all reports in one step, and rolls a disk back to any prefix of its
log. It has no snapshots and no forced recovery; only the tests of the real code cover those. Its four mutations each give a counterexample
of at most eight steps.

The stamping model was written from the cores' code, and found five ways to show a frame without an acknowledged event. The shortest that needs no
failure: a core forwards a frame, then adopts its peer's earlier stamp, and both report that. `docs/floor.md` has the five resulting rules.
The model has one event and up to two frames, and checks the rules, not the cores' code.
