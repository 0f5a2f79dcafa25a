# K215: an enrolled relay could not bind port 443

**Found by** an independent, model-run test of the operator's tools. With the capabilities of its systemd unit, a relay with a second address on port 443 enrolled, exited, and stayed a member.

**Cause.** The unit lacked `CAP_NET_BIND_SERVICE`, and the check of the addresses before the enrolment omitted the second.

**Fix.** The unit has that capability, and the check includes that address. Neither the find nor the fix was run under systemd itself.

**Tests.** `TestEveryUnitCanBindPort443` and `TestMemberChecksItsSecondAddressBeforeItEnrols`.
