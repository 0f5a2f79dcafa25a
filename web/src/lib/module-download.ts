/** The download of the WebAssembly client, which is most of a first visit. */

import { getAssetUrl } from "./assets";

/**
 * build/main.ts defines these. The size is that after the browser's decompression. Element i of the shares is the part of the
 * compressed download that yields the first i of equal parts of that size.
 */
declare const MODULE_SIZE: number;
declare const MODULE_SHARES: number[];
/** SHA-256, in base64. */
declare const MODULE_DIGEST: string;

/** Outlasts TCP's retransmissions on a lossy link. */
const GATEWAY_IDLE_TIMEOUT_MS = 60_000;
/** A CDN that sends nothing for this long is given up. */
const CDN_IDLE_TIMEOUT_MS = 8000;
/** Before this share, TCP's first window says nothing about the link's rate. */
const MIN_SHARE_FOR_ESTIMATE = 0.08;

export interface ModuleRequest {
  response: Promise<Response>;
  /** The `performance.now()` of the request. */
  startMs: number;
  /** Set if the response is not the gateway's. It is then verified, and the gateway is asked after any failure. */
  isFromCdn: boolean;
  /** Aborts when the page no longer needs the module. */
  signal: AbortSignal;
}

function awaitData<Result>(step: Promise<Result>, timeoutMs: number, handleTimeout = () => {}): Promise<Result> {
  return new Promise((resolve, reject) => {
    const timerId = setTimeout(() => {
      reject(new DOMException(`no data of classroom.wasm for ${timeoutMs} ms`, "TimeoutError"));
      handleTimeout();
    }, timeoutMs);
    step.then(resolve, reject).finally(() => clearTimeout(timerId));
  });
}

export class ModuleDownload {
  /** Resolves with the module in the form that worker/unpack.ts reads. */
  readonly bytes: Promise<Uint8Array>;
  #startMs: number;
  readonly #observers: ((share: number) => void)[] = [];
  #share = 0;

  constructor(request?: ModuleRequest) {
    this.#startMs = request?.startMs ?? performance.now();
    this.bytes = this.#downloadModule(request);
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

  async #downloadModule(request?: ModuleRequest): Promise<Uint8Array> {
    const url = getAssetUrl("classroom.wasm");
    if (!request?.isFromCdn) return this.#readBody(request?.response ?? fetch(url), GATEWAY_IDLE_TIMEOUT_MS);
    try {
      const bytes = await this.#readBody(request.response, CDN_IDLE_TIMEOUT_MS);
      // The `integrity` of fetch would withhold the body until its end, and with it the progress.
      const digest = btoa(String.fromCharCode(...new Uint8Array(await crypto.subtle.digest("SHA-256", bytes))));
      if (digest !== MODULE_DIGEST) throw new Error(`its digest is ${digest}, expected ${MODULE_DIGEST}`);
      return bytes;
    } catch (error) {
      if (request.signal.aborted) throw error;
      console.warn(`the CDN's classroom.wasm is unusable: ${error}`);
      this.#startMs = performance.now();
      return this.#readBody(fetch(url, { signal: request.signal }), GATEWAY_IDLE_TIMEOUT_MS);
    }
  }

  async #readBody(response: Promise<Response>, idleTimeoutMs: number): Promise<Uint8Array<ArrayBuffer>> {
    const { ok, status, body } = await awaitData(response, idleTimeoutMs);
    if (!ok || body === null) throw new Error(`the request for classroom.wasm got HTTP ${status}`);
    const [reader, bytes] = [body.getReader(), new Uint8Array(MODULE_SIZE)];
    const readChunk = () => awaitData(reader.read(), idleTimeoutMs, () => reader.cancel().catch(() => {}));
    let size = 0;
    for (let chunk = await readChunk(); !chunk.done; chunk = await readChunk()) {
      size += chunk.value.length;
      if (size > MODULE_SIZE) break;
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
