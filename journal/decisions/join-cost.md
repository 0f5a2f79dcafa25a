# The cost of a join

**Problem.** In the peak evening, a join cost its gateway 0.6 ms, and the request took 307 ms at p99 with 13,000 joins a second. The aim was half of both.

**Method.** `make bench-joins` sends one gateway with two CPUs a wave of students over HTTPS. One wave shares up to 256 connections, as the load generator does. In the other, each join has its own, as a browser has.
To run it on release `35f0f1e9`, copy `test/system/join_benchmark_test.go` to that release's `cmd/classroom`, with the package name `main`.

## Where the time went

Measured with `perf` on a busy Xeon, as shares of a join on a shared connection.

| Part | Share | Change |
|---|---|---|
| HTTP and TLS records, with the kernel and the runtime | 37% | The collector runs less often |
| Verifying the token's Ed25519 signature | 13% | |
| Parsing the token | 9% | |
| Signing the session token | 11% | An HMAC, and a header that is encoded once |
| Placement, the ticket and its proofs | 10% | The gateways' URLs are no longer searched among all nodes |
| Encoding the reply | 10% | Fingerprints are formatted without `fmt`, which took a third of this |
| Decoding the request, and the handler's contexts | 10% | |

A TLS handshake costs as much again. Its hybrid key exchange, X25519 with ML-KEM, is 43% of that, and the certificate's signature 17%.

Only gateways verify a session token, and only nodes with the whole ticket key issue one, so a symmetric key grants nothing new. Session tokens with a signature stay valid.

In a run of 400,000 viewers, a gateway whose host took most of its CPU time logged 13,705 handshakes that ended in EOF. A gateway now peeks at the socket before the key exchange, and skips a client that has closed.
That has a unit test, but its effect on such an overload was not measured.

## Results

Measured on 32 EPYC CPUs, in three alternating pairs with waves of 8 s, beside other benchmarks.

| | Release, µs | Now | Release, p99 in ms | Now |
|---|---|---|---|---|
| Shared connections, 2,200 a second | 501, 515, 524 | 456, 423, 476 | 88, 153, 71 | 53, 26, 93 |
| Own connections, 1,100 a second | 1,188, 1,151, 1,201 | 1,055, 1,033, 1,016 | 18, 78, 151 | 146, 39, 25 |

**Both aims are missed.** The CPU time is 0.89 and 0.87 of the release's, and the p99 does not differ beyond its noise. The changes were not measured one by one.

## What stands in the way

**Half is out of reach with the standard library.** Its HTTP server, its JSON coding and one Ed25519 verification alone take over half of the release's time.

- A table of multiples of the sign-in's public key would make the verification about three times as fast. No well-kept library offers that, and cryptographic code of our own is not worth 9% of a join.
- Plain X25519 would save a tenth of a browser's join, but give up the protection against a later quantum computer.
- The tail comes from bursts of handshakes. When replies are late, the load generator opens further connections, whose handshakes delay the next replies. Browsers pay one handshake each in any case, so the remedy is a gateway CPU for every 1,000 joins a second.
