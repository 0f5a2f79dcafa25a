# Listing the bans hung, and stalled other classes

**Found by** an independent, model-run test of the clients. The scans were found by reading.

**How it showed.** After the ban of an ID of over 200 bytes that had never joined, `ListBans` got no answer, nor did another class's
strokes.

**Cause.** The ID served as the name, which exceeded the decoder's limit, and a node dropped the whole reply for one malformed result.
Separately, each search scanned every student and each page of bans sorted all of them, up to 2,000 times a second, on the goroutine of
all classes.

**Fix.** The name is cut between characters, and each result is decoded separately. The sorted bans are cached. After 100,000 examined
people, a class's further searches wait for the next second. A limit at each node would not do, because a moderator can connect to every
relay.

**Cost.** A class of 30,000 gets four searches without a match in a second.

**Tests.** `floor/people_test.go`.
