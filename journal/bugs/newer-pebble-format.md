# A store of a newer Pebble format was set aside

**Found by** an independent, model-run test of the operator's tools, which renamed the format marker. The node moved its store to `damaged-TIME`
and started empty, as every node would after a rollback from a future release.

**Cause.** Every error of `pebble.Open` without an errno counted as damage, and this one has neither an errno nor a type.

**Fix.** The node reads the marker first, and refuses a version above `pebble.FormatNewest`. Matching the error's text would break silently. It has no cost.

**Test.** `TestStoreOfANewerPebbleFormatIsRefused`.
