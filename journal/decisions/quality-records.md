# Quality records for each student and minute

## The problem

A student's network was cut for 15 s. The page said so, while `student show` said that audio arrives on time, and answered 404 after the class. Nothing grouped students by carrier, city or browser.
A student behind a firewall looked like one who had closed the page. Usage had no dates and no replays.

The design must hold at 400,000 viewers: 6,700 records a second and 72 million in an evening of three hours. They may cost 2% of the servers' CPU time and bytes, and a query of the evening may take 2 s.
A relay spends about 500 µs on a viewer-second, so the budget is 10 µs for each viewer-second, or 600 µs for each record.

## How a record travels

| Option | Result |
|---|---|
| In the media stream, through relays | Not built. It is the cheapest way, but a page that reaches no relay needs HTTPS anyway, so there would be two paths. It also changes the wire, the relay's hot path and a WebAssembly module with 3 KB of room, and a relay could forge records |
| Measured by relays | Rejected. A relay does not see an outage, a decoder's freeze or a blocked student, which is why `student show` was wrong |
| HTTPS, once a minute on a kept connection | Rejected by calculation: 400,000 idle TLS connections take about 20 GB at the gateways |
| HTTPS at once after a bad minute | Rejected. A relay's or a carrier's failure would make its whole audience do a handshake, and the newest minutes would contain only the bad records |
| **HTTPS at a time that the gateway assigns** | Chosen. A gateway hands out 20 slots a second, so a small class reports every 15 s and a large audience every 5 minutes. It closes the connection if the slot is over a minute away |

A report includes the present minute, and a later report replaces it with a longer measurement. That makes reports idempotent and small classes current.
The gateway that admitted a session stores its records, and the others forward to it. Otherwise a repeated report through another gateway, which bad networks cause most, would count twice.

The credential is the student's session token, which every student now gets. The ticket was the first idea, because it is cheaper to open. But it holds only a digest of a long user ID, a WHEP page has none, and it would bypass the table of permissions.

The page and the Go client each have a meter, against the rule that client logic is written once. The page's meter sees the pictures behind the decoder, which is what a grouping by browser is for, and also serves WHEP. One file of cases tests both.
