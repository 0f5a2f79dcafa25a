/** The download of the WebAssembly client, which is most of a first visit. */

import { getAssetUrl } from "./assets";

/**
 * build/main.ts defines these. The size is that after the browser's decompression. Element i of the shares is the part of the
 * compressed download that yields the first i of equal parts of that size.
 */
declare const MODULE_SIZE: number;
declare const MODULE_SHARES: number[];

/** The module takes 40 s at 100 kbit/s. */
const MODULE_TIMEOUT_MS = 120_000;
/** Before this share, TCP's first window says nothing about the link's rate. */
const MIN_SHARE_FOR_ESTIMATE = 0.08;

export interface ModuleRequest {
  response: Promise<Response>;
  /** The `performance.now()` of the request. */
  startMs: number;
}

export class ModuleDownload {
  /** Resolves with the module in the form that worker/unpack.ts reads. */
  readonly bytes: Promise<Uint8Array>;
  readonly #startMs: number;
  readonly #observers: ((share: number) => void)[] = [];
  #share = 0;

  constructor(request?: ModuleRequest) {
    const response = request?.response ?? fetch(getAssetUrl("classroom.wasm"));
    this.#startMs = request?.startMs ?? performance.now();
    const timeout = new Promise<never>((_, reject) => {
      const error = new DOMException(`classroom.wasm took more than ${MODULE_TIMEOUT_MS} ms`, "TimeoutError");
      setTimeout(reject, MODULE_TIMEOUT_MS, error);
    });
    this.bytes = Promise.race([timeout, response.then((response) => this.#readBody(response, timeout))]);
  }

  /** Calls `handleProgress` now and after each chunk, with the downloaded share from 0 to 1. */
  observeProgress(handleProgress: (share: number) => void): void {
    if (this.#share < 1) this.#observers.push(handleProgress);
    handleProgress(this.#share);
  }

  /** Resolves once the rest is expected within `durationMs`, at the mean rate so far. */
  waitUntilNearlyComplete(durationMs: number): Promise<unknown> {
    return new Promise((resolve, reject) => {
      this.bytes.then(resolve, reject);
      this.observeProgress((share) => {
        const remainingMs = ((performance.now() - this.#startMs) * (1 - share)) / share;
        if (share >= MIN_SHARE_FOR_ESTIMATE && remainingMs <= durationMs) resolve(undefined);
      });
    });
  }

  async #readBody({ ok, status, body }: Response, timeout: Promise<never>): Promise<Uint8Array> {
    if (!ok || body === null) throw new Error(`the request for classroom.wasm got HTTP ${status}`);
    const [reader, bytes] = [body.getReader(), new Uint8Array(MODULE_SIZE)];
    timeout.catch(() => reader.cancel().catch(() => {}));
    let size = 0;
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      size += chunk.value.length;
      if (size > MODULE_SIZE) continue;
      bytes.set(chunk.value, size - chunk.value.length);
      const position = ((MODULE_SHARES.length - 1) * size) / MODULE_SIZE;
      const [lower = 1, upper = 1] = MODULE_SHARES.slice(position);
      this.#share = lower + (upper - lower) * (position % 1);
      for (const handleProgress of this.#observers) handleProgress(this.#share);
    }
    if (size !== MODULE_SIZE)
      throw new Error(`classroom.wasm has ${size} bytes, expected ${MODULE_SIZE}: it belongs to another release`);
    return bytes;
  }
}
