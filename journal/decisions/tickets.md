# Tickets and the gateway's class list

## Tickets

A ticket is an ICE username fragment, so it has at most 255 base64 characters, or 191 bytes (limit from the design
research, not reproduced here). It must name the class's route and the person, so that a relay needs no lookup.

| Option | Overhead | Largest ticket |
|---|---|---|
| Ed25519 signature | 64 bytes, and names in clear text | 217 bytes: does not fit |
| AES-GCM, whole certificate digest | 29 bytes with key ID and nonce | 198 bytes: does not fit |
| **AES-GCM, first 16 bytes of the digest** | 29 bytes | 182 bytes |

The sizes are computed. The price of a shared key is that any media node can issue tickets. A field for the browser's
RTP payload type was planned and removed, because the transport mirrors the type that it receives.

## Class list

Joins must work while floor control is down, and a directory read is a log entry.

- A lookup per join, with the cache as a fallback, is never stale, but adds a Raft round trip to each join, and a
  timeout to each during an outage. Not built.
- Chosen: each gateway reads the whole list every second, and at once on a miss, with concurrent misses sharing one
  read. One goroutine writes the copy, so replies cannot be applied out of order. The price is a second in which a class
  ended elsewhere still admits people, and a reply that grows with the number of class names ever used.
