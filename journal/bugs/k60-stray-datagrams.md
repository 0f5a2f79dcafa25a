# K60, in part: a socket test counted other processes' datagrams

Found by an independent, model-run test of CI in a fresh clone: `TestOnePollReadsEverySocketOfALoadGeneratorsLoop` read 605 packets of 600.

**Cause.** The test binds 600 ephemeral ports on 127.0.0.1, to which a cluster on the same machine was still sending.

**Fix.** The package's tests bind a loopback address that is derived from the process ID. No assertion has changed. Counting only the sender's
packets would have mended this one test, and left the package's others exposed.

**Test.** Beside a process that sent to every seventh ephemeral port of 127.0.0.1, the test failed 37 of 50 times before, and 0 of 50 after.
