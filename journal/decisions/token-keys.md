# Keys of other signers

## Problem

A sign-in's key in `token.pub` was trusted like the cluster's own, so its token for another service, with `role: admin`, ran the cluster. With a JWK Set, 97 of 100
simultaneous joins with a new key got 401, a reply without keys erased all keys, one bad key failed the set, and encryption keys verified tokens.

## Telling the cluster's keys apart

| Option | Verdict |
|---|---|
| The first key of the file | Wrong: a rotation appends the cluster's key after the others |
| An audience of its own in the cluster's tokens | Rejected. It voids issued tokens, and a sign-in that lets clients choose an audience could imitate it |
| **The public halves of `token.key`, which `export` writes to `token.own.pub`** | Chosen. A gateway without that list refuses to start, which is the safe side |

## The JWK Set

The HTTP client of `keyfunc` causes the first three faults: its limiter refuses the tokens that wait instead of sharing a fetch, and it stores whatever a reply holds.
No other library's client was tried. The libraries still parse and select keys, and the fetch is about 80 lines of the project's own. 100 of 100 joins now succeed,
with at most two fetches (measured). An empty set is treated as an outage, so a provider withdraws its last key only by publishing another.
