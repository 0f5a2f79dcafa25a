# K54: a viewer who lost both relays missed a speaker's whole turn

**Found by** `node-faults.yaml` with 27 viewers and seed 8049.

**Cause.** The viewer was near the head of the queue of hands, and so was connecting to the cores. The search for a relay waited for their
handshakes. An open core then counted as a usable challenger, although it serves no audience. The first relay was dialed 1.3 s after the
fault, and the speaker left 2.2 s after it.

**Fix.** While the primary of a student in the audience fails, the cores neither delay a dial nor count as a replacement.

**Remains.** A new connection at 40% loss still takes more than T15's second. The late returns of video are on links that the speakers'
copies fill, as in [link-sharing.md](link-sharing.md).

Seeds 8040 to 8059 still have 1,079 ms for a speaker and 4.7 s for video. In the traces, a burst delayed a stage failover by 200 ms, and a core died during a handoff
on a full link of 570 kbit/s. No further fix was tried.

**Cost.** None known.

**Test.** `TestSearchForARelayDoesNotWaitForTheCores`.
