# A browser's video froze after the class clock stepped back

**Found by** an independent, model-run reading of the clients. It was shown in a unit test, not on real processes.

**Cause.** The decoders of two layers finish in any order, so the worker dropped each picture that was not captured after the last shown one.
After a step back, that was every picture, for as long as the step.

**Fix.** The worker orders pictures by their position in playout, which already handles the step.

**Cost.** None.

**Test.** `web/test/video-decoder.test.ts`.
