# What a relay's credentials allow

**Problem.** After [staff's tickets were signed](membership.md), a stolen relay could still seal any student's ticket, name any student to floor control,
and send a core a mute or a start, which the core then wrote to the log (K71).

## Students

| Option | Result |
|---|---|
| Sign each student's ticket, and attach the signature to each request | Not built. At about 50 µs for a verification, 250,000 hands would take 12 CPU-seconds of a floor node (extrapolated) |
| The client signs each request | Not built, for the same cost and a larger download. Only this would keep a relay from acting for its own students |
| **A 64-bit HMAC in the ticket, under a key that relays lack** | Chosen. A relay learns it only by opening the ticket, and attaches it to requests, visits and announced sessions |

A second HMAC covers the certificate, so a relay cannot reseal a ticket for itself and speak at a core. The two take 16 of the 111 bytes that a ticket had for the user ID and the name.

The proofs precede the message and are removed on arrival, so the log and the disk format are unchanged. The filter had decoded every command in full. It now decodes
only the authors, which more than pays for the HMAC. Measured with `go test ./internal/floor -bench RelayFilter`, three runs each on shared AMD EPYC cores:

| Batch of 64 hands | Time | Allocated |
|---|---|---|
| Full decoding, no proof | 59 to 78 µs | 43.8 KB |
| Authors only, with proofs | 35 to 42 µs | 3.7 KB |

Dropping a whole batch for one bad proof was rejected. An honest relay cannot verify proofs, so one forged ticket would block all its students. A visit without a
proof becomes a gap, so a wrong key marks the attendance as incomplete instead of shortening it silently.

The first plan derived the proof key from each ticket key. But relays renew tickets without a gateway and can only copy the proofs, so a rotation would have ended every
connected student's requests. The key is now inherited through rotations, in a header of `ticket.key`.

## Mutes, starts, seals and gaps

| Option | Result |
|---|---|
| Take none from relays | Not built. Without a quorum, a mute must survive in any node or client |
| A second HMAC that only cores know | Not built. Relays could not verify it, so a hub would pass a forged mute to its whole region |
| **Cores sign with Ed25519, and relays verify** | Chosen. It adds 57 bytes to chunks that are sent at a change, a join or a renewal. Only a new statement is verified |

A relay cannot sign the union of two cores' mutes, so it keeps up to three signed sets until a core signs one that includes them. A core also ignores the mutes in
events and snapshots, unless they come from floor control or the teacher, because it can recover those from a relay.

## What remains

K71 listed three cases, which [K115](../bugs/k115-stolen-relay.md) continues. Gateways would have to sign changes of the cores, relays would have to verify a signature for each
student's join, and cores would have to sign the events and snapshots that relays keep.
