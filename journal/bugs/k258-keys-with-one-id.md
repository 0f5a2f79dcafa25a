# K258: `status` took a replaced ticket key for the current one

**Found by** an independent, model-run test of the operator's tools. The cluster directory was restored from before a rotation, and the key was rotated again. A relay that missed this served nobody, and `status` passed.

**Cause.** `status` compared the keys' one-byte IDs, which count up. Both successors of one key have the same ID.

**Fix.** A node also reports a digest of the part of its keys that relays have. Comparing generations would fail for two rotations with the same generation.

**Test.** `TestStatusDistinguishesTwoSuccessorsOfOneTicketKey`.
