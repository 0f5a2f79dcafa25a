# K388: ffmpeg hangs if its last DTLS flight is lost (open)

**Found by** an independent, model-run test of the fix of [K384](k384-ffmpeg-on-a-long-round-trip.md), which did not cause it.

**How it shows.** At a round trip of 80 ms and a loss of 5, 10 and 20%, 3 of 80, 10 of 116 and 7 of 36 starts hung, and none of 160 without loss.
The gateway logs "the peer did not connect within 20s", the class does not go live, and ffmpeg blocks without an error.

**Cause.** ffmpeg is the DTLS server, so its ChangeCipherSpec and Finished end the handshake. In a trace on real processes that dropped only that datagram, ffmpeg began to send media at once.
The gateway repeated its own flight after 1.5, 3.1, 6.3 and 12.7 s, and ffmpeg answered none of them, although RFC 6347, section 4.2.4, requires that. Without the drop, it published. Each case ran once.

**No fix was tried.** The gateway cannot obtain the lost message. It could use the SRTP keys without it, because it has derived them by then. That skips the verification of the
handshake's transcript, and needs a change to the DTLS library. So a fix is not shown to be impossible.

**Test.** `TestPublisherConnectsWithoutRepeatingItsLostLastFlight` is expected to fail. Its peer is pion/webrtc behind a socket that drops every Finished message.
