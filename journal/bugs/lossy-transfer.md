# A replica never caught up on a large board over a lossy link

**Found by** an independent, model-run test of the operator's tools. At 120 ms and 3% loss, an empty replica still lacked a board of 4 MB after 300 s. Plain TCP needs 50 s.

**Cause.** A part is one message. Its sender redialed after 600 ms without progress, which TCP's loss recovery exceeds, and the part then started again.

**Fix.** The connection for large messages waits 5 s, as its receiver does. The original case now takes 65 s.

**Cost.** After a partition of a few seconds, a large message can wait that much longer for TCP's retransmission. A stall of over 5 s still restarts a part.

**Test.** `TestBulkMessageOutlastsARetransmissionTimeout`.
