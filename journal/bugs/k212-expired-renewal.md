# K212: a gateway with a slow clock renewed a certificate with an expired one

**Found by** an independent, model-run test of the operator's tools. With one gateway ten days slow, the other nodes refused an enrolled relay, and `status` passed.

**Cause.** The gateway dated the certificate by its own clock. The relay took any reply, and asked the same gateway each time.

**Fix.** Gateways date certificates by [floor control's time](k205-fast-gateway-dismisses.md). One that lacks it can still be wrong, so a node keeps the certificate that expires last, and
starts with another gateway while its certificate is old. `status` names a node without a renewal for two days. `ClassroomCertificateExpires` cannot cover that, because it warns 14 days ahead.

**Test.** `TestMemberKeepsTheCertificateThatExpiresLast`.
