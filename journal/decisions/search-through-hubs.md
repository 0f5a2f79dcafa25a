# The search for the teacher goes through the hubs

This replaces the mesh probes of [One rule for finding the teacher](teacher-search.md). The rule for viewers is unchanged.

## Problem

Each worker probed its viewers' candidates and its own over the control mesh. The candidates differ for each class, so 40 classes name nearly every relay. When most cores stopped in a run
with 456 relays, the median relay held 938 control connections, and had made 3,300 mesh handshakes and 4,100 failed media handshakes (measured). T29 allows 128 connections.

## Options

| Option | Why not |
|---|---|
| A budget of mesh peers for each relay | A candidate beyond the budget is either a lead, which every viewer dials, or is never found |
| Probes as datagrams, without a connection | It renames the connections. A worker would still send about 3,600 probes a second (estimated), and it needs keys without a handshake |
| Gossip of liveness and paths among a fixed number of neighbours | A second, link-state protocol. Records for 40 classes and 300 relays are about 3 MB/s for each relay, or need acknowledged deltas (estimated) |
| Candidates from a neighbourhood of the relay, the same for all classes | It conflicts with packing a class onto few relays, and spreads a small class to hundreds |
| Gateways answer, since they hear every relay | The machines of that run lost their gateways too, and then every viewer would dial |
| Hubs probe over the mesh | A hub has about 100 candidates for one class, and each costs two connections |
| **Edges ask their hubs, and hubs probe over idle media connections (chosen)** | |

The viewer's rule now applies at every level: list the candidates to the parents, and dial only what none of them rules out. A worker asks the class's home worker, and an edge its two hubs, on the
connections that carry the class. A hub holds an idle subscription to each listed node, whose answers to pings carry its heartbeat. Relays no longer send each other any control message.
An edge whose hubs do not answer probes by itself.

Two fields keep it finite. The *depth* falls by one with each probe, so relays stop searching when their viewers have gone. A list that is marked as *delegated* is not passed on again, so relays that
disagree on the hubs form no cycle. Edges also stopped dialing all of their 27 candidates as parents, each of which would have sent them audio.

## Results

Measured once each with `experiments/most-cores-lost.yaml`: 72 relays, four classes, and 11 of 12 cores stopped. All 102 processes shared three CPUs, so both runs were overloaded, and show nothing about audio.

| Median / largest relay | `35f0f1e9` | This change |
|---|---|---|
| Control connections | 173 / 213 | 40 / 45 |
| Control bytes a second | 85,228 / 138,011 | 7,332 / 8,565 |
| Peak memory, MB | 75 / 110 | 102 / 110 |

The rest are to floor nodes, gateways and cores, so their number does not grow with the relays. With delays between the regions, the harness's proxy ran out of descriptors with either code.

`thousand-nodes.yaml` then ran once with its 1,002 processes on 32 CPUs, without delays between the regions, and with one more fault that stopped 10 of the 11 remaining cores (seed 64401, measured 14 s later).
The 60 relays with media held 42 control connections at the median and 45 at most, and the 910 idle ones 24. That meets T29 (d). A gateway held up to 1,995.

**Limits.** A hub probes at most 256 nodes for a class, and any further one is a lead. A lead reaches a viewer up to 200 ms later than before, for the two further levels.

Six tests counted all of a relay's connections to show that no viewer had dialed. They now count people's connections, with the same limits.

## Viewers without a standby outside their region

In the same run, about 1,000 viewers had no connection outside a region when it died. In simulation with the gateways' placement, none of 160 viewers in the lost region lacked one, three quarters of them
on lossy links. Nor did any after 24 s in which that region's relays stalled for up to 700 ms in each second. 43 did when another region's relays had died 5 s earlier, while their new standbys were still being dialed.

The run had used `--local-relays`, which replaced the join's whole list with the relays of one machine, and omitted their failure domain. Those viewers knew no other region until their first renewal,
a minute after connecting, and their selector took a standby on the same machine for an independent one. That is the likely cause, by reading; no viewer of that run was traced.
The option now keeps the gateway's relays in other regions, so the next large run can tell.
