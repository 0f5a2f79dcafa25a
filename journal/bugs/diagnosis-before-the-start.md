# The diagnosis blamed the microphone before a class's start

**Found by** an independent, model-run test of the operator's tools. A teacher had joined a scheduled class without starting it, and `student show` said to check the microphone.

**Cause.** The diagnosis used only the media nodes' reports, which lack the lifecycle.

**Fix.** For a silent teacher it also asks floor control. Without an answer in 1 s it still names the microphone.

**Cost.** One read. **Test.** `TestDiagnosisBlamesNoMicrophoneBeforeTheStart`.
