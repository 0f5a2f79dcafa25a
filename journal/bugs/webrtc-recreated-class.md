# WHIP and WHEP could mistake a class for another with its name

**Found by** an independent, model-run reading of the connectors. Neither case was shown on real processes.

**Cause.** Feeds were keyed by the class's name, so one that had missed its class's end served the next class's viewers. An encoder whose
connection was pending joined the next class as its teacher, and only then compared the IDs.

**Fix.** The key includes the ID, and the encoder's join is checked before it connects.

**Cost.** None. **Tests.** `internal/gateway/bridge/recreated_class_test.go`.
