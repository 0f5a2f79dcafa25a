# K51, in part: an address change during a handshake caused 10 s of silence

Found by the swarm, seeds 80003670 and 91300934. A viewer with a live path heard no teacher for 8.6 and 9.6 s.

**Cause.** The server sends every DTLS flight to the address of the ClientHello, which the handshake thereby proves. It still answered the checks
from the new address, so the dialer took the node for busy, and waited for the dial's timeout. The simulator had the same stall for the last flight only.

**Fix.** A dialer ends its handshake once a check's answer shows another mapped address, and dials again. That covers a NAT's rebinding, of which the
client knows nothing. Moving the flights would give up the proof of the address. The simulator mirrors the rule.

**Remains.** Seeds 481, 102239, 91301278 and 60100980 have [other causes](k51-silence.md). Browsers have their own dial timeout.

**Cost.** One more handshake in that case.

**Tests.** `TestAddressChangeEndsAHandshakeAtOnce` on real sockets, and the regression `address-change-in-handshake.yaml`.
