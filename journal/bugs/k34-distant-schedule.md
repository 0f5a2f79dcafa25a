# One scheduled start emptied the lists

**Found by** independent, model-run tests of floor control and of the clients.

**How it showed.** After a creation with `9999-12-31T23:59:59-05:00`, the lists and the status answered 200 with no body.

**Cause.** In UTC that is the year 10000, which JSON's time format cannot express, and the gateway discarded the encoder's error.

**Fix.** Such a time gets 400, a stored one is reported as the last second of 9999, and any reply without an encoding is a 500.

**Cost.** None.

**Tests.** `gateway/classes_test.go`.
