# The Go client's writes ignored its fallback gateways

**Found by** an independent, model-run test of the clients.

**How it showed.** After the admitting gateway died, `SetSlide` and `EndClass` failed.

**Cause.** The client kept only that gateway.

**Fix.** Each write asks the gateways for their health as a join asks for a ticket, and goes to the first healthy one. The write itself is
sent once: a slow gateway could carry out a second copy after the caller's next write.

**Cost.** One more round trip for a client with fallbacks.

**Test.** `TestWritesReachTheRightClassOfAReusedName`.
