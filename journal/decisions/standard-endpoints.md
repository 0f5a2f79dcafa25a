# WHIP, WHEP and ICE-TCP

All figures are **measured** on one shared virtual machine with a load average of 80 to 200.

## Where WHIP and WHEP run

| Option | Assessment |
|---|---|
| In cores and relays | Media would outlive a gateway. But those nodes would need HTTP signalling, and pion's goroutines would compete with the forwarding loops |
| **In the gateway, as an ordinary client of the class** | Fencing, repair, failover and event order need no second implementation. A gateway's failure ends its WHIP and WHEP sessions |

For WHEP, a client for each viewer would have given bans and the audience count for free, at the price of an event loop, two
connections and the packetization for each. A shared client was chosen, and the gateway checks bans against that client's
state. The two were not compared by measurement.

The board goes by server-sent events. A DataChannel would add an SCTP association to each viewer and is no better under loss.

## What real peers needed

- ffmpeg's muxer defaults to H.264, so the class carries two video codecs. The payload identifies itself, and the wire format did
  not change. A WHEP track binds both payload types, because the teacher can change after the answer.
- ffmpeg took over 1 s to start, and then ran fast to catch up. Repeating the DTLS flight after 100 ms instead of 1 s cut
  its set-up to 129 ms.
- ffmpeg reports a failed `DELETE`. The guess that it needed a response body was wrong: it reads the status line as a chunk size,
  and prints the same against MediaMTX.
- MediaMTX's client refuses an answer without an `ETag`, so sessions have one and accept `PATCH`.
- With pion as a simulcast publisher with RTX, no video passed and no packet counted as lost. The likely cause is that it labels
  retransmissions with the layer's RID. The test's publisher retransmits without RTX, so RTX under loss is untested.
- pion's `samplebuilder` holds a frame until the next one starts, 33 ms, and reports padding as dropped packets (both read from its
  source). A small reorder buffer replaces it, and serves audio too.

## ICE-TCP

The first idea was a TCP connection kind inside the transport. Decorating `udp.Poller` needs no change there: a TCP peer is an
address with the zone `tcp`, and moving between TCP and UDP is an ordinary address change.

One Go viewer of the reference media, behind a kernel `htb` cap with a 200 ms drop-tail queue, in a network namespace with BBR.
The variants ran side by side, three times, for 20 s after 6 s of warm-up. Skipped frames are gaps in the played sequence numbers.

| Path | Cap | Skipped audio frames | Median playout delay, ms | First audio, ms |
|---|---|---|---|---|
| UDP | 1 Mbit/s | 0, 0, 0 | 902–905 | 255–317 |
| UDP | 400 kbit/s | 0, 0, 0 | 904–905 | 278–356 |
| TCP, queue of 200 ms, 8 KiB unsent | 1 Mbit/s | 2, 1, 0 | 611–905 | 1,243–1,260 |
| TCP, queue of 200 ms, 8 KiB unsent | 400 kbit/s | 0, 13, 0 | 904–905 | 1,282–1,310 |
| **TCP, queue of 60 ms, 2 KiB unsent** | 1 Mbit/s | 0, 0, 0 | 902–906 | 1,257–1,269 |
| **TCP, queue of 60 ms, 2 KiB unsent** | 400 kbit/s | 0, 0, 0 | 903–906 | 1,248–1,302 |

The shorter queue was kept, on this small sample. It may drop more of a keyframe on a long round trip, which could not be tried
because the kernel had no `netem`. A second of the first audio is the wait for UDP. At 2 Mbit/s, TCP played every frame at 466 ms.
With the servers starved of CPU, the longer queue lost up to a third of the audio frames; that was not repeated for the shorter.

The delay of 900 ms looked like a fault of TCP until the UDP rows showed the same. On both paths the relay kept trying layers
above the cap.
