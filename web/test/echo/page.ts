/** The carrier test's page, which the test drives through `globalThis.fixture`. */

import { Carrier } from "../../src/lib/carrier";
import { generateCertificate } from "../../src/lib/join";
import type { Credentials, Endpoint } from "../../src/lib/sdp";

const worker = new Worker("worker.js", { type: "module" });
const certificatePromise = generateCertificate();
const received: [datagram: Uint8Array, roundTripTimeMs: number][] = [];
worker.onmessage = ({ data }) => received.push(data);

const fixture = {
  getFingerprint: async () => (await certificatePromise).fingerprint,
  /** Resolves with the duration of the set-up in milliseconds. */
  async connect(endpoint: Endpoint, credentials: Credentials): Promise<number> {
    const { certificate } = await certificatePromise;
    return new Promise((resolve, reject) => {
      const startMs = performance.now();
      new Carrier(worker, certificate, new AudioContext({ sampleRate: 48000 }), {
        handleOpen: () => resolve(performance.now() - startMs),
        handleClose: (_, reason) => reject(new Error(reason)),
      }).dial(1, endpoint, credentials);
    });
  },
  send: (datagrams: number[][]) => worker.postMessage(datagrams),
  getReceivedCount: () => received.length,
  takeReceived: () => received.splice(0).map(([datagram, timeMs]) => ({ datagram: [...datagram], timeMs })),
};

export type Fixture = typeof fixture;
Object.assign(globalThis, { fixture });
