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
