# `status` passed while no browser could join

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** `status` exited 0 with an expired `tls_certificate`, or without any key of the sign-in.

**Cause.** The operator's commands use the cluster's own certificates and token key, and no report described the others.

**Fix.** A gateway reports a certificate outside its validity, and a JWK Set that it has never fetched. `status` lists both as problems.

**Cost.** None. Neither `status` nor `selftest` checks the certificate's names and chain.

**Tests.** `TestStatusNamesAnExpiredHTTPSCertificate`, `TestStatusNamesAGatewayWithoutTheKeysOfTheSignIn`.
