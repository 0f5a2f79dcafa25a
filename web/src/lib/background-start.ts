/** The parts of a session's start that run on other threads. A page can begin them before its main script has loaded. */

import { startWorker } from "./assets";
import { type ClientCertificate, generateCertificate } from "./join";

export interface BackgroundStart {
  certificate: Promise<ClientCertificate>;
  /** The value of `certificate`, once it has one. */
  readyCertificate?: ClientCertificate;
  /** Resolves once the worker runs. */
  worker: Promise<Worker>;
}

function waitUntilRunning(worker: Worker): Promise<Worker> {
  return new Promise((resolve, reject) => {
    worker.onmessage = () => resolve(worker);
    worker.onerror = () => reject(new Error("worker.js failed to load"));
  });
}

/** The join reports any failure. */
export function beginBackgroundStart(): BackgroundStart {
  const start: BackgroundStart = {
    certificate: generateCertificate(),
    worker: startWorker("worker.js").then(waitUntilRunning),
  };
  start.certificate.then((readyCertificate) => Object.assign(start, { readyCertificate })).catch(() => {});
  start.worker.catch(() => {});
  return start;
}
