# Membership in the directory

**Problem.** Adding a relay took an export, an install and a reload on every machine. A relay that started beside one at 90% CPU took none of
its viewers. At 300 relays an evening, the 16-bit node IDs would run out in 218 evenings. Every relay held the key that admits anyone.

## Tickets

| Option | Result |
|---|---|
| A second symmetric key for teachers, which relays lack | Not built. Moderators watch through relays, and teachers dial them to find new cores, so relays must open those tickets |
| Sign every ticket | Not built. Relays renew students' tickets without a gateway, and each join would cost a verification on the event loop |
| **Sign only teachers' and moderators' tickets** | Chosen. [Tickets](tickets.md) had rejected 64 bytes of signature, but a ticket can now hold a digest of a long name |

## Staff's requests

Signed tickets left a hole (K71): floor control believed a relay about the author of a request. The first guess was that only requests signed by the browser could close it.

| Option | Result |
|---|---|
| The relay attaches the signed ticket | Not built. A relay that has seen a ticket once can attach it to anything |
| The client signs each request | Not built. Every stroke would cost a signature in the browser and a verification on a floor node. Floor nodes would need the ticket key and its rotations, and the student's download would grow |
| **Floor nodes take staff's requests only from cores** | Chosen. Teachers already sent theirs there. The filter had decoded each relay's batch before, so students' requests gain no byte and no work |

A moderator still watches at a relay, and keeps idle connections to the cores, which also renew its ticket. An idle connection is pinged once a second, so a moderator
leaves a dead core within 2.5 s, where it left a dead relay within about 0.3 s. Watching at the cores would be faster, but would add two subscriptions for each moderator to a core's single event loop.

A relay can still seal a *student's* ticket with a teacher's user and session. Such requests shared the staff session's sequence numbers and cached answers, so they could displace real ones.
Sessions, idempotency keys and rate limits now separate staff from students. Deriving the key's flag from the role changed the replay of old logs, so new commands carry it.

Mutes and the start of a class also travel up the tree, so that they survive without a quorum. Relays first signed those with the shared key. [Now only cores do](relay-authority.md).

## Node IDs

Wider IDs would change tickets, the wire, session numbers and the stored logs. Instead, enrolled nodes take 32,512 IDs in turn, and an ID is free a day
after its node has gone. A record pins its node's key, so a reused ID admits nobody else. In a simulation of 250 evenings with 300 relays, no ID returned within 100 evenings.

## Certificates

The first plan was one short-lived certificate from an online authority. But browsers pin the fingerprint of a relay's DTLS certificate, so each renewal
would invalidate every list of relays that a client holds. A node therefore keeps one self-signed certificate for media, and renews only that of the mesh.
The existing authority forbids intermediates, so a gateway signs with its own node key, and no new secret needs distribution. The record's key digest is what
admits a node. The expiry only matters after the restore of an old backup. It is judged by the roster's time, so nothing expires without a quorum.

Pinning the authority in the TLS handshake of the enrolment fails behind a proxy. So the token signs the request, the reply holds no secret, and keys travel on the mesh.

## Settings

A digest of the shared settings outlived that of the whole file. A deployment from the manual showed its cost: after a change of `viewers_per_worker`, `status` printed two
hexadecimal numbers for each of 15 nodes, of which only the 3 gateways use that setting. Nodes now report the values that their role uses, and `status` names the setting.
Moving the settings into the directory was rejected: a gateway needs `tokens` without a quorum, and retention deliberately asks a majority of independent copies before it deletes.

## Restores

Gateways return their cached roster to a directory that has lost changes. A gateway's cache can be old too, so the restore is always reported until an operator confirms it.
Evicting a member when another enrols at its address was dropped: any token could then evict any relay.

## Rebalancing

A drain sends viewers to their standbys, which is no way to choose a target. A move instead makes the target the viewer's home, and the existing selection does the rest.
Plans equalize viewers for each worker, as joins do, because two different measures would undo each other. Utilization only marks a relay as full, or as a target with room.

The first rule stopped at targets with 95% of the mean. From 3 relays to 30, the 27 small deficits left each source at 129% of the mean (simulated). The rule now compares source and target.

When a fleet stops, a viewer's standby is leaving too. So an enrolled relay first moves its viewers by plans, and only then drains.

Hubs come from the fixed relays. Choosing them among the relays older than the class would spread their load better, but those leave during classes.

## Results

[Performance](../../docs/performance.md#adding-and-removing-relays) has the figures. Their limits:

- `scenarios/elastic.yaml` has one region, because the links of enrolled relays bypass the proxy that delays traffic between regions.
- The first status of 1,000 relays took 1.6 s in a single run, and 2.3, 2.0 and 2.2 s in three later ones. Each node cost the gateway two TLS handshakes.
  A query now goes through the gateway with which the node synchronizes, and needs none: 0.11 to 0.13 s in three runs, not alternated with the old code.
  More concurrent queries were not tried, because the mesh computes one handshake at a time. A status no longer shows that only the asking gateway is cut off from an enrolled node.
- In the swarm, members are records without a process. It checks the directory's side, and moves viewers among its fixed relays.
- The promise check names a link by its address, and a member has one address for all dialers. So members first bypassed every partition, and were off by default.
  But a relay dials its parents and the floor nodes itself, at the addresses that those have registered. The check now makes these a separate set, and cuts it with the members' region.
- Each node asks one gateway for changes every second, and gets only the changed records. Gateways also exchange the IDs that they have heard, about three bytes for each node and second.

The promise check with members, with 22 students on 3 shared CPUs where it asks for 8:

| Seed | Faults | Result |
|---|---|---|
| 4101 | 10 | All held. The two promises without a quorum had no samples |
| 41102 | 24 | `teacher-audio` failed by 9 frames of one student. Its relay was revoked 1 s after its join, and a region died 1 s later. The history records neither the revocation nor the standby |
| 41103 | 24 | `events-before-frames` failed for one frame at four viewers, and three promises about time failed too |
| 41104 | 11 | `hand-latency` failed for 10 of 577 hands. The listed ones took about 530 ms |

In seed 41103, a second session of the teacher joined while `old-disks` stalled the writes for 2 s, and sent that frame in the first session's epoch. The next event got its stamp from a later epoch, so the order held.
That was [a seal during an election](../bugs/seal-during-election.md), which the rule does not admit. The failures about time were not traced.
