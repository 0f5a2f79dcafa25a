# A session token read the encoder of a later class

**Found by** an independent, model-run reading of the fixes to requests and the class lifecycle.

**Cause.** The token is bound to `?id=`, which `GET CLASS/encoder` ignored.

**Fix.** Another ID than the running class's gets 404.

**Test.** `TestEncoderOfAnotherClassWithTheNameIsNotRead`.
