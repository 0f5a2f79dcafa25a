/** The requests that store and remove slides (docs/api.md). */

import type { Slide } from "../shared/types";
import { fetchAuthorized, type Tokens } from "./authorization";
import { type Gateways, runWhileResponsive, selectGateway } from "./gateways";
import { getApiUrl } from "./join";

type SlideRequest = RequestInit & { isNew?: boolean };

export class SlideStore {
  readonly #gateways: Gateways;
  readonly #classPath: string;
  readonly #getTokens: () => Tokens;
  readonly #classId: number;
  readonly #sessionQuery: string;
  #lastRequest: Promise<unknown> = Promise.resolve();

  constructor(
    gateways: Gateways,
    getTokens: () => Tokens,
    className: string,
    classId: number,
    sessionId: string,
    isTablet = false,
  ) {
    this.#gateways = gateways;
    this.#classPath = `/v1/classes/${encodeURIComponent(className)}`;
    this.#getTokens = getTokens;
    this.#classId = classId;
    this.#sessionQuery = `session=${sessionId}${isTablet ? "&is_tablet=true" : ""}`;
  }

  /**
   * Uploads `image`, a JPEG, PNG or WebP file, as the slide of `page`, and resolves once that is durable.
   * Only the teacher's newest session and tablet may call it. A refusal is a JoinError, and repeating the call is safe.
   */
  async setSlide(page: number, image: Blob, signal?: AbortSignal): Promise<Slide> {
    return this.#queueRequest(page, { method: "PUT", body: image }, signal);
  }

  /** Is `setSlide` for a new page. Rejects with the code "page_taken" if another device has created `page` meanwhile. */
  async addSlide(page: number, image: Blob, signal?: AbortSignal): Promise<Slide> {
    return this.#queueRequest(page, { method: "PUT", body: image, isNew: true }, signal);
  }

  async removeSlide(page: number): Promise<void> {
    await this.#queueRequest(page, { method: "DELETE" });
  }

  /** Sends one request at a time. Many would make the browser queue the probes of `runWhileResponsive` behind them. */
  #queueRequest(page: number, options: SlideRequest, signal?: AbortSignal): Promise<Slide> {
    return new Promise((resolve, reject) => {
      const handleAbort = () => reject(signal?.reason);
      if (signal?.aborted) return handleAbort();
      signal?.addEventListener("abort", handleAbort);
      this.#lastRequest = this.#lastRequest.then(async () => {
        if (!signal?.aborted) await this.#sendRequest(page, options, signal).then(resolve, reject);
        signal?.removeEventListener("abort", handleAbort);
      });
    });
  }

  async #sendRequest(page: number, { isNew, ...options }: SlideRequest, signal?: AbortSignal) {
    const path = `${this.#classPath}/pages/${page}/slide?id=${this.#classId}&${this.#sessionQuery}${isNew ? "&is_new=true" : ""}`;
    const gatewayUrl = await selectGateway(this.#gateways);
    const readJson = async (signal: AbortSignal) =>
      (await fetchAuthorized(getApiUrl(gatewayUrl, path), this.#getTokens(), { ...options, signal })).json();
    return runWhileResponsive(gatewayUrl, readJson, signal);
  }
}
