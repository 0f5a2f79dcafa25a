/** The carrier test's worker: one Channel, which posts each received datagram with the time since the last send. */

import { Channel } from "../../src/worker/channel";

declare const self: DedicatedWorkerGlobalScope;

const channel = new Channel();
let sendTimeMs = 0;

self.onrtctransform = ({ transformer }) => {
  if (transformer.options.direction === "send") channel.attachSender(transformer);
  else channel.attachReceiver(transformer, (datagram) => self.postMessage([datagram, performance.now() - sendTimeMs]));
};

self.onmessage = ({ data }: MessageEvent<number[][]>) => {
  sendTimeMs = performance.now();
  for (const datagram of data) channel.sender.send(new Uint8Array(datagram).buffer);
};
