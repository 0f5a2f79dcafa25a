# K49, in part: one failed accept stopped a gateway's ICE-TCP

Found by an independent, model-run test of the code against its libraries' source. After a second without file descriptors, no WHEP viewer
connected by TCP, because pion's accept loop returns at its first error. Its listener now repeats a failed accept.

Likewise, pion stopped reading all of a session's TCP connections after an error of one. That error no longer reaches it.

**Cost.** None. **Test.** `TestTCPListenerOutlivesAnErrorAndBoundsUnansweredConnections`.
