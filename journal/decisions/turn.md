# TURN over TLS on port 443

## Problem

Behind a firewall that passes only TLS, or a proxy with a list of allowed domains, the page loaded and then said "Connecting…" for good. ICE-TCP is not TLS, and relays are dialed by IP address. A trial with coturn had audio after 0.6 to 0.8 s, with TURN from the first dial.

## Where it runs

1. **On the relays.** That saves a hop, and scales with the fleet. But each relay would need a public name and a browser-trusted certificate, also those that enrol by themselves and are trusted least. Not built.
2. **As a sixth role.** It needs its own addresses, names and certificates, and a school must allow them. Not built.
3. **On the gateways' HTTPS port,** chosen. A student who has loaded the page has proved that this name, port and certificate pass the firewall. So one line turns it on. The cost is that relaying shares the CPU with joins, which a limit on allocations bounds.

A browser names HTTP in its TLS handshake and names nothing for TURN, so the first byte decides in that case. HTTP/2 still gets its own `tls.Conn`.

## Credentials

The usual scheme derives a password from an expiry and a shared secret. The ticket already expires, names the person, rotates with the cluster's key and is renewed during a class, and its ICE password proves possession. So they are the TURN credentials, and there is no new secret, no renewal path and no growth of the join reply. A WHEP player has no ticket, so it gets one without a class, for a certificate that does not exist.

## The server

- Each TCP connection has its own `turn.Server` of pion. Closing the connection frees everything, and clients share no lock.
- pion's permission handler sees only an IP address, which would open the control and debug ports of every node to UDP. So the allocation checks the port too, and then connects its socket. One allocation reaches one node.
- It sends to the address that nodes dial, and reports the public one as the source. That passes a NAT without hairpinning, and lets an IPv6 client reach an IPv4 node.
- pion's `STUNConn` collects a message of up to 64 KiB, and recurses for each partial read, before any authentication. A reader of 15 lines refuses a large message by its header instead.
- pion writes each packet to the client with a blocking call, so a slow client would have built up a queue of seconds in the kernel. The socket now has ICE-TCP's `TCP_NOTSENT_LOWAT`, and packets older than 60 ms are dropped while TCP is behind.

## Students who share the gateway's address

Admission at a relay is limited by person, not by address, so it needed nothing. Bottleneck groups are by address prefix, and would have put all schools behind one gateway into one group. The gateway therefore appends the client's prefix to each STUN request. My first version read it as the last attribute, and its test failed: pion's decoder drops whatever follows the signature. It now reads the packet's last bytes. The effect on a school's line was not measured.

## When the page uses it

TURN in every dial would cost the gateways four TLS connections for each of 400,000 students. So a dial gets one second alone. It is then replaced, and not restarted: an ICE restart changes the username, so the node would have had two sessions for one DTLS client.

A dead relay looks like a firewall. If its 8,000 viewers all fell back, the gateways would get 16,000 handshakes for nothing. So a relay's dial does not fall back while another connection is direct.

## One allocation at a time

An independent test found that a page opened 26 TLS connections to join, and 34 to 55 for a failover, because the participant dials another node every 200 ms while none answers. Once, with four pages on four busy CPUs, those handshakes starved each other for 14 s. Now only one dial at a time requests allocations, until it has one or 2 s have passed, and the others try direct paths meanwhile. That bounds the handshakes in progress, and not their total: on an idle path a join still made 17 connections, against 13 before (one run each, the page's own included). The overloaded case was not run again.

The same test measured 0.03 to 0.9 s of silence for the death of either gateway, and 3.1 s when both were down for 3 s. After a gateway's restart both connections stay on the other one, whose silent death then cost 0.9 to 1.4 s. A session passed ten minutes with the refresh of its allocations.

## Measurements

All are measured on a shared machine with a load average of 40 to 150, on three CPUs, between two network namespaces without added delay. The cluster had the manual's layout for IPv6 and port 443, with two gateways. They precede the limit of one allocation at a time.

### Chromium 156, from the tap on Join to the first sound

The TLS firewall dropped all UDP and every other port, and sent port 443 through HAProxy's `req.ssl_hello_type`. Squid allowed `dstdomain .class.test`, and everything else was dropped.

| Network | Full page | Watch-only page, as the class's only WHEP viewer |
|---|---|---|
| Open | 0.34 to 0.44 s (4 joins) | 1.5 s |
| Only TLS on port 443 | 1.42 to 1.53 s (5) | 4.2 s |
| Squid | 1.47 and 1.58 s | 3.7 s |
| Only IPv6, direct | 0.50 s | 2.0 s |
| Only IPv6 and TCP 443 | 1.64 s | 4.4 s |

Earlier joins with the demo teacher took 1.5 to 3.7 s. The slow ones, and a "gap" of 2.776 s after every gateway's death, seemed to be faults. That gap was the same in three runs, and vanished with a continuous tone: the demo's recording has a pause. The figures for the two firewalls use the tone.

With the tone, the longest silence after the relaying gateway was killed (3 runs) or stopped (2) was one hop of the probe, 20 to 21 ms, as before the fault. A relay's death behind TURN gave the same (2). The probe does not tell concealed audio from real. A promotion took 2.2 and 2.5 s from the raised hand.

With one allocation at a time, four further joins took 1.43 to 1.51 s, and three further faults of the gateway gave no silence. A teacher behind the TLS firewall was live after 2.5 s, and a student behind it heard and saw that teacher. Firefox, a real phone and a path with a long round trip were not tried.

### The size of a write

Go clients went through `turnserver/tunnel` and a `tbf` queue of 200 ms. The step is from 3 Mbit/s to 250 kbit/s for 4 s, twice. CPU time is the gateway's for each viewer-second at 1.3 Mbit/s, with 100 viewers and their standbys. Each cell has one figure for each run.

| Variant | Pictures a second at 400 kbit/s | Audio frames a second with steps, of 50 | CPU, ms |
|---|---|---|---|
| ICE-TCP, for comparison | 14.8, 15.8 | 50.0 | |
| No drops and no `TCP_NOTSENT_LOWAT` | 17.4, 18.1 | 43.9, 46.4 | |
| One write for each packet | | | 2.93, 2.49 |
| Writes of up to 8 KiB, my first version | 4.0, 9.8 | 49.1 | 1.93, 2.15 |
| The same, dropping after 240 ms | | 49.3, 49.6 | |
| Writes of up to 3 KiB | 15.4, 13.3 | 49.4, 49.9 | 2.69, 2.57 |
| Writes of 60 ms of the node's rate, chosen | 12.2, 14.7 | 49.3, 49.2 | 1.99, 1.64 |

Dropping is needed for audio when a link slows down. But 8 KiB block a link of 400 kbit/s for 160 ms, so the first version dropped packets in every keyframe, and the relay took that for loss. Small writes fixed it and cost 29% more CPU time. Sizing a write by the rate keeps both. It still loses 1.5% of the audio at such steps, where ICE-TCP lost none in its one run.

The relays took 1.0 to 1.3 ms for each viewer-second in the same runs, so a TURN viewer costs the gateway 1.7 times what it costs the relay. The first version took 2.8 ms in two busier runs, and 1.7 ms for the low layer alone. System calls were 36% of its profile, and pion's allocation for each packet 8%. With 200 allocations the gateway had 115 MB.

The limit of 400 allocations for each CPU is extrapolated: 200 viewers take 40 to 55% of a CPU, and 80 to 110% once every standby has become active. Nothing was run at that limit.

## Next steps

- Remember on the device that its network needs TURN, which would save the first second of later joins.
- Move the standby back to a gateway that has restarted.
- Count an allocation by its traffic, so that standbys and unused second allocations take less of the limit.
- A firewall that passes STUN and then drops DTLS gets no fallback, because the dial has an answer.
- A proxy that decrypts TLS needs a carrier over WebSocket.
