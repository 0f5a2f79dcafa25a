# Withholding prefetched slides

## Problem

A student's device had the next two slides before the teacher showed them, solutions included. Without the prefetch, each turn leaves the page empty for
0.4 s on a clean link and 7 s on the worst (simulated, see [slides](slides.md)).

## Options

| Option | Verdict |
|---|---|
| A random key at the upload, carried by the `ShowPage` event | Not built. Events and page snapshots would need the key only for shown pages, and stored slides would need a migration on which all replicas agree |
| A key from a cluster secret and the slide's ID | Not built. A rotation would void what clients have prefetched |
| **The image's digest as its key, sent by the parent when the page is shown** | Chosen. Nothing stored changes, and every relay produces the same ciphertext, so a prefetch survives a failover. Only someone who has the file can derive the key |

The key is a control message that leaves with the turn's event. In `SlidesArriveAhead`, no turn waits for its slide on any of the three links, as before (simulated).
A parent sends the key of every slide that was shown in its unapplied events, because playout can be at a page that the teacher has already left.

| Cipher in the browser's module | Added size, with gzip (measured) |
|---|---|
| **AES-CTR** | 5.6 KB of 1,319 |
| ChaCha20 | 6.3 KB |

The guess was that AES would cost hundreds of kilobytes, and that the worker would have to use Web Crypto. But the module already links Go's cryptography. So only WHEP
pages, which have no module, decrypt with Web Crypto. Their gateway is a moderator, and has no key earlier than a student.
