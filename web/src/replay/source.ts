/** Reads one recording from the gateways, or from its download. */

import { fetchAuthorized } from "../lib/authorization";
import { listGatewayUrls } from "../lib/gateways";
import { askAny, getApiUrl, JoinError } from "../lib/join";
import { startTimeout } from "../lib/timeout";
import type { Link } from "../page/link";
import { removeRevokedDownloads } from "./download-check";
import { DownloadStore, hasSameErasures, type StoredDownload } from "./download-store";
import { type Manifest, Timeline } from "./timeline";

/** Exceeds the gateway's own timeout. */
const MANIFEST_TIMEOUT_MS = 25_000;
/** After this time without a manifest, a download plays. */
const OFFLINE_TIMEOUT_MS = 3000;
/** A slide of 512 KiB takes 42 s at 100 kbit/s. */
const BODY_TIMEOUT_MS = 60_000;
const HEADER_TIMEOUT_MS = 8000;
const RETRY_DELAY_MS = 1000;

export function waitFor(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/** Returns whether `error` says that this person may not have the recording. */
export function isRefusal(error: unknown): error is JoinError {
  return error instanceof JoinError && ["banned", "forbidden", "not_found"].includes(error.code);
}

export class RecordingSource {
  /** Undefined only within `openRecording`. */
  timeline!: Timeline;
  readonly download: DownloadStore;
  readonly link: Link;
  #classId: number | undefined;
  #sessionToken: string | undefined;
  #gatewayUrl: string | URL;
  /** The reads whose last attempt has failed without an answer. */
  readonly #failingReads = new Set<object>();

  private constructor(link: Link) {
    this.link = link;
    this.#classId = link.classId;
    this.#sessionToken = link.replayToken;
    this.#gatewayUrl = link.gatewayUrl;
    this.download = new DownloadStore(link);
  }

  static async openRecording(link: Link): Promise<RecordingSource> {
    const source = new RecordingSource(link);
    const stored = await source.download.readManifest(link.classId);
    const isOpened = ({ user, manifest }: StoredDownload) => user === link.user && manifest.id === stored?.id;
    const openedCheck = removeRevokedDownloads(link, isOpened);
    void removeRevokedDownloads(link, (download) => !isOpened(download));
    try {
      await source.refreshManifest(stored && OFFLINE_TIMEOUT_MS);
    } catch (error) {
      // A gateway has answered, so it will also decide about the download.
      if (error instanceof JoinError && error.code === "invalid_token") await openedCheck;
      if (stored === undefined || isRefusal(error) || !source.download.isComplete(stored.id)) throw error;
      [source.timeline, source.#classId] = [new Timeline(stored), stored.id];
    }
    await source.download.selectRecording(source.timeline.manifest);
    return source;
  }

  /** A refusal or a new erasure also removes the download, if that is revoked. */
  async refreshManifest(timeoutMs = MANIFEST_TIMEOUT_MS): Promise<void> {
    const readManifest = async (gatewayUrl: string | URL, signal: AbortSignal): Promise<Manifest> =>
      (await this.sendRequest("", { signal }, gatewayUrl)).json();
    const gatewayUrls = [this.#gatewayUrl, ...listGatewayUrls(this.link)];
    try {
      const { gatewayUrl, reply } = await askAny(gatewayUrls, readManifest, startTimeout(timeoutMs));
      this.#sessionToken ??= reply.session_token;
      [this.#gatewayUrl, this.#classId] = [gatewayUrl, reply.id];
      if (this.timeline && !hasSameErasures(this.timeline.manifest, reply)) await this.download.selectRecording(reply);
      this.timeline = new Timeline({ ...reply, session_token: undefined });
    } catch (error) {
      // A token can be refused for its scope alone, and an ID for the link's class name. Neither revokes a download.
      if (isRefusal(error) && (error.code === "forbidden" || (await this.download.hasOtherClassName(this.#classId))))
        await removeRevokedDownloads(this.link, ({ manifest }) => manifest.id === this.#classId);
      else if (isRefusal(error)) await this.download.removeFiles(this.#classId);
      throw error;
    }
  }

  /** Sends a request for `path` below the recording's. */
  sendRequest(path: string, options: RequestInit, gatewayUrl = this.#gatewayUrl): Promise<Response> {
    const { className, token, fallbackToken = token } = this.link;
    const url = getApiUrl(gatewayUrl, `/v1/classes/${encodeURIComponent(className)}/recording${path}`);
    if (this.#classId !== undefined) url.searchParams.set("id", String(this.#classId));
    if (path.startsWith("/files/")) url.searchParams.set("revision", String(this.timeline.manifest.revision));
    return fetchAuthorized(url, { token: this.#sessionToken ?? token, fallbackToken }, options);
  }

  /** Makes one attempt. A failure selects the next gateway. */
  async fetchFile(name: string, signal?: AbortSignal): Promise<ArrayBuffer> {
    const [controller, gatewayUrl] = [new AbortController(), this.#gatewayUrl];
    const abortRequest = () => controller.abort();
    signal?.addEventListener("abort", abortRequest);
    let timer = setTimeout(abortRequest, HEADER_TIMEOUT_MS);
    try {
      const response = await this.sendRequest(`/files/${name}`, { signal: controller.signal });
      clearTimeout(timer);
      timer = setTimeout(abortRequest, BODY_TIMEOUT_MS);
      return await response.arrayBuffer();
    } catch (error) {
      const urls = listGatewayUrls(this.link);
      if (!signal?.aborted && !isRefusal(error))
        this.#gatewayUrl = urls[urls.indexOf(gatewayUrl) + 1] ?? this.link.gatewayUrl;
      // A restore can lower the revision, and the gateways refuse a higher one.
      if (error instanceof JoinError && error.code === "unavailable" && this.timeline.manifest.revision > 0)
        this.refreshManifest().catch(() => {});
      throw error;
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", abortRequest);
    }
  }

  isRetrying(): boolean {
    return this.#failingReads.size > 0;
  }

  /** Repeats the request until it succeeds, the person loses the recording, or `signal` aborts. It never resolves after that. */
  async readFile(name: string, signal: AbortSignal): Promise<ArrayBuffer> {
    // Without a download the request leaves in this task, so a slide's does not wait until the strokes are drawn.
    let file = this.download.mayHaveFiles() ? await this.download.readFile(name) : undefined;
    const read = {};
    try {
      while (file === undefined && !signal.aborted) {
        file = await this.fetchFile(name, signal).catch(async (error) => {
          if (error instanceof JoinError && error.code === "invalid_token") throw error;
          // One gateway can lack the newest file of a running class, so the manifest decides.
          if (isRefusal(error) && this.timeline.manifest.is_final) throw error;
          if (isRefusal(error)) await this.refreshManifest();
          else if (!(error instanceof JoinError) && !signal.aborted) this.#failingReads.add(read);
          await waitFor(RETRY_DELAY_MS * (0.5 + Math.random()));
          return undefined;
        });
      }
    } finally {
      this.#failingReads.delete(read);
    }
    if (file === undefined || signal.aborted) throw new DOMException(`the read of ${name} was aborted`, "AbortError");
    return file;
  }
}
