# WHIP and WHEP failed behind a NAT without hairpinning

**Found by** an independent, model-run test of the probe of `webrtc_address`. An offer got 503 after 10 s.

**Cause.** The gateway's own clients dialed the public addresses of cores and relays, as any client does.

**Fix.** They look up `media_address` at each dial. Changing only the join reply would not last, because the nodes' notices carry public addresses.

**Cost.** A gateway must reach `media_address` over UDP, as other nodes do. **Test.** `TestWHIPAndWHEPNeedNoPublicMediaAddress`.
