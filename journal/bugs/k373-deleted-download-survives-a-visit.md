# K373: A deleted recording's download survived online visits

**Found** by an independent, model-run test of the clients, on real processes with Chromium.

**How it showed.** After a deletion, the class's or course's link showed no recording online, and played the download offline.

**Cause.** Only a player checked the downloads, and these screens offer none for a deleted recording.

**Fix.** Every load of the page checks all downloads, including partial ones. The checks run one at a time, so that they cannot take the connections that a join needs.

**Cost.** One request for each download at each load.

**Test.** "A page without a player removes a revoked download" in `web/test/download-removal.test.ts`.
