/** The requests that store and remove slides (docs/api.md). */

import type { Slide } from "../shared/types";
import { type Gateways, selectGateway } from "./gateways";
import { checkResponse, getApiUrl } from "./join";

export class SlideStore {
  readonly #gateways: Gateways;
  readonly #classPath: string;
  readonly #token: string;
  readonly #classId: number;

  constructor(gateways: Gateways, token: string, className: string, classId: number) {
    this.#gateways = gateways;
    this.#classPath = `/v1/classes/${encodeURIComponent(className)}`;
    this.#token = token;
    this.#classId = classId;
  }

  /**
   * Uploads `image`, a JPEG, PNG or WebP file, as the slide of `page`, and resolves once that is durable.
   * Only the teacher may call it. A refusal is a JoinError, and repeating the call is safe.
   */
  async setSlide(page: number, image: Blob, signal?: AbortSignal): Promise<Slide> {
    return (await this.#sendRequest(page, { method: "PUT", body: image, signal: signal ?? null })).json();
  }

  async removeSlide(page: number): Promise<void> {
    await this.#sendRequest(page, { method: "DELETE" });
  }

  async #sendRequest(page: number, options: RequestInit): Promise<Response> {
    const headers = { Authorization: `Bearer ${this.#token}` };
    const path = `${this.#classPath}/pages/${page}/slide?id=${this.#classId}`;
    const response = await fetch(getApiUrl(await selectGateway(this.#gateways), path), { ...options, headers });
    await checkResponse(response);
    return response;
  }
}
