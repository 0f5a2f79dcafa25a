# K54: a viewer who lost both relays missed a speaker's whole turn

**Found by** `node-faults.yaml` with 27 viewers and seed 8049.

**Cause.** The viewer was near the head of the queue of hands, and so was connecting to the cores. The search for a relay waited for their
handshakes. An open core then counted as a usable challenger, although it serves no audience. The first relay was dialed 1.3 s after the
fault, and the speaker left 2.2 s after it.

**Fix.** While the primary of a student in the audience fails, the cores neither delay a dial nor count as a replacement.

**Remains.** A new connection at 40% loss still takes more than T15's second. The late returns of video are on links that the speakers'
copies fill, as in [link-sharing.md](link-sharing.md).

Seeds 8040 to 8059 still have 1,079 ms for a speaker and 4.7 s for video. In the traces, a burst delayed a stage failover by 200 ms, and a core died during a handoff
on a full link of 570 kbit/s.

Two changes were then tried, and neither was kept: each leaves misses, and loses more speech. Simulated, the first 56 s of 40 seeds, with shares for bad links:

| Change | Speakers over 1 s | Videos over 3 s | Narrow speech on time, % | Narrow stage delay met, % (limit 95) |
|---|---|---|---|---|
| None | 9, up to 1.2 s | 3, up to 5.2 s | 99.78 | 98.6 |
| A trial on a narrow link sends the speakers from its start | 5, up to 1.1 s | 3, up to 5.2 s | 99.69 | 98.6 |
| A long freeze gets 45% of the link on stage too | 6, up to 1.3 s | 2, up to 5.0 s | 99.66 | 97.7 |

All nine late speakers were at three viewers on bad links. They play at a delay of 900 to 990 ms, so the loss of 50 to 280 ms of speech in the failover already misses the second.

**Cost.** None known.

**Test.** `TestSearchForARelayDoesNotWaitForTheCores`.
