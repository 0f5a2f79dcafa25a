# K219: a downloaded screen waited for a gateway that did not answer

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** While the gateway's connections hung, a downloaded lesson played on without its shared screen for over 11 s.

**Cause.** The video reads one segment at a time. A download lacks the camera, so each camera segment before the screen waited 8 s for
the network.

**Fix.** With a complete download, `ReplayVideo` stops waiting for a segment once a later one with a screen is due within 0.5 s.
Skipping the network altogether would have removed the camera for those who are online.

**Test.** `web/test/download-screen.test.ts`.
