# A PDF's slides lacked annotations, and figures after a gateway's death

Found by an independent, model-run test of the clients, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A box that covers a solution was missing | The print intent, chosen because it needs no animation frames, omits annotations without the Print flag | The display intent, with a private flag of PDF.js that turns those frames off |
| The first PDF failed after the page's gateway had died | PDF.js was loaded on demand from there, as was `opus.js` | The teacher's page prefetches PDF.js, and a browser without `AudioDecoder` its decoder |
| A later PDF lost its figure, and was called damaged | PDF.js fetches decoders and fonts for each file, and goes on without them | They come from a gateway that answers. A failed fetch ends the upload with a network error |

Running scripts from another gateway would have needed a wider content security policy.

**Cost.** A teacher's browser downloads 450 KB once for each release, after its first join.

**Tests.** `web/test/pdf-content.test.ts`, `web/test/gateway-loss.test.ts`.
