# The list of ended classes started again at an unknown ID

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** `class ended --before` with a mistyped ID listed the newest classes.

**Cause.** The directory treated an unknown ID like none.

**Fix.** It reports the unknown ID, and the API answers 404.

**Cost.** One more optional field in the directory's result.

**Test.** `TestEndedClassesBeforeAnUnknownIDAreRefused`.
