/** The download of the WebAssembly client, which is most of a first visit. */

import { getAssetPath, getGatewayUrl, resolveGatewayUrl } from "./assets";
import { CDN_IDLE_TIMEOUT_MS, readChunks, verifyAsset } from "./cdn";

/**
 * build/main.ts defines these. The size is that after the browser's decompression. Element i of the shares is the part of the
 * compressed download that yields the first i of equal parts of that size.
 */
declare const MODULE_SIZE: number;
declare const MODULE_SHARES: number[];

/** Outlasts TCP's retransmissions on a lossy link. */
const GATEWAY_IDLE_TIMEOUT_MS = 60_000;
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

/** A request for the module, or the service worker's copy. A blob reaches the worker without passing through this thread. */
export type ModuleSource = Promise<ModuleRequest | Blob>;

export async function requestModule(signal: AbortSignal, mayBeStored: boolean): ModuleSource {
  const [path, cdnUrl] = [getAssetPath("classroom.wasm"), globalThis.classroomAssets?.cdnUrl];
  const findStored = async () => (await caches.match(getGatewayUrl(path), { ignoreVary: true }))?.blob();
  const stored = await (mayBeStored ? findStored().catch(() => undefined) : undefined);
  if (stored !== undefined) return stored;
  const response = fetch(cdnUrl ? cdnUrl + path : getGatewayUrl(path), { priority: "low", signal });
  response.catch(() => {});
  return { response, startMs: performance.now(), isFromCdn: Boolean(cdnUrl), signal };
}

export class ModuleDownload {
  /** Resolves with the module in the form that worker/unpack.ts reads. */
  readonly bytes: Promise<Uint8Array | Blob>;
  #startMs = performance.now();
  readonly #observers: ((share: number) => void)[] = [];
  #share = 0;

  constructor(source?: ModuleSource) {
    this.bytes = this.#downloadModule(source);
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

  async #downloadModule(source?: ModuleSource): Promise<Uint8Array | Blob> {
    const request = await source;
    if (request instanceof Blob) return request;
    this.#startMs = request?.startMs ?? this.#startMs;
    const path = getAssetPath("classroom.wasm");
    const url = await resolveGatewayUrl(path);
    if (!request?.isFromCdn) return this.#readBody(request?.response ?? fetch(url), GATEWAY_IDLE_TIMEOUT_MS);
    try {
      const bytes = await this.#readBody(request.response, CDN_IDLE_TIMEOUT_MS);
      await verifyAsset(path, bytes);
      return bytes;
    } catch (error) {
      if (request.signal.aborted) throw error;
      console.warn(`the CDN's classroom.wasm is unusable: ${error}`);
      this.#startMs = performance.now();
      return this.#readBody(fetch(url, { signal: request.signal }), GATEWAY_IDLE_TIMEOUT_MS);
    }
  }

  async #readBody(response: Promise<Response>, idleTimeoutMs: number): Promise<Uint8Array<ArrayBuffer>> {
    const bytes = new Uint8Array(MODULE_SIZE);
    let size = 0;
    const createSizeError = () =>
      new Error(`classroom.wasm has ${size} bytes, expected ${MODULE_SIZE}: it belongs to another release`);
    await readChunks(response, idleTimeoutMs, (chunk) => {
      size += chunk.length;
      if (size > MODULE_SIZE) throw createSizeError();
      bytes.set(chunk, size - chunk.length);
      const position = ((MODULE_SHARES.length - 1) * size) / MODULE_SIZE;
      const [lower = 1, upper = 1] = MODULE_SHARES.slice(position);
      this.#share = lower + (upper - lower) * (position % 1);
      for (const handleProgress of this.#observers) handleProgress(this.#share);
    });
    if (size !== MODULE_SIZE) throw createSizeError();
    return bytes;
  }
}
