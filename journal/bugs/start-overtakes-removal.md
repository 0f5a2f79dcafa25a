# Start class overtook the removal of a slide

**Found by** an independent, model-run test of the pages in Chromium.

**Symptom.** With the gateways paused, the teacher removed a solution and started the class. Students saw it until the pause ended.

**Cause.** The removal goes over HTTP, and the start waited only for the board's queue.

**Fix.** Start class waits for removals as End class does, and does not start if one fails.

**Cost.** A teacher who wants to start during that wait chooses Start now.

**Test.** `web/test/start-after-removal.test.ts`.
