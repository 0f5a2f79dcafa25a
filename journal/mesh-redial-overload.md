# Redials sustained an overload after a pause of floor control

**Found by** an independent, model-run test of leads that three others had left. 100 relays and 100 viewers shared three CPUs, of which 15 to 40% were idle. After a pause of all floor
nodes for 5 to 20 s, four of five runs acknowledged no stroke for 38 s or more. A partition or a restart, tried with 45 relays, recovered within 4 s. It was not tried on separate machines.

**Cause,** by the code. A paused peer's kernel accepts each of the overlapping dials, so each costs a handshake. Under that load, healthy connections miss their timeout of 600 ms and redial too.

**Failed attempt.** With one handshake at a time for each peer, one run had 100 to 320 dials a second instead of 650 to 1,450, but had not recovered after 24 s either.
It would also delay the recovery from a partition that interrupts a handshake by up to 2 s, so it is not adopted.

**Open (K56).** `TestPausedPeerGetsOneHandshakeAtATime` is expected to fail. It shows the overlap, and not the overload.
