/** The requests that store, read and remove slides (docs/api.md). */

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

  /** Downloads the image with the ID of a "board" event's slide. A page that `browsePage` shows may get no "slide" event. */
  async fetchSlide(id: number): Promise<Blob> {
    return this.#fetchReply(`/slides/${id}?id=${this.#classId}`, {}, (reply) => reply.blob());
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

  #sendRequest(page: number, { isNew, ...options }: SlideRequest, signal?: AbortSignal): Promise<Slide> {
    const path = `/pages/${page}/slide?id=${this.#classId}&${this.#sessionQuery}${isNew ? "&is_new=true" : ""}`;
    return this.#fetchReply(path, options, (reply) => reply.json(), signal);
  }

  async #fetchReply<Result>(
    path: string,
    options: RequestInit,
    readBody: (reply: Response) => Promise<Result>,
    signal?: AbortSignal,
  ): Promise<Result> {
    const gatewayUrl = await selectGateway(this.#gateways);
    const url = getApiUrl(gatewayUrl, this.#classPath + path);
    const readReply = async (signal: AbortSignal) =>
      readBody(await fetchAuthorized(url, this.#getTokens(), { ...options, signal }));
    return runWhileResponsive(gatewayUrl, readReply, signal);
  }
}
