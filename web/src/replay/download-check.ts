/** Removes the downloads that a deletion, an erasure, a ban or an unpublishing has revoked. It needs no valid token. */

import { listGatewayUrls } from "../lib/gateways";
import { askAny, checkResponse, getApiUrl } from "../lib/join";
import { startTimeout } from "../lib/timeout";
import type { Link } from "../page/link";
import { DownloadStore, type StoredDownload } from "./download-store";

/** A download stays if no gateway decides within this time. */
const CHECK_TIMEOUT_MS = 10_000;

async function checkDownload(link: Link, { user, manifest, store }: StoredDownload): Promise<void> {
  const askGateway = async (gatewayUrl: string | URL, signal: AbortSignal): Promise<{ is_current: boolean }> => {
    const url = getApiUrl(gatewayUrl, `/v1/classes/${encodeURIComponent(manifest.name)}/recording/download`);
    const { id, erased_voice_count, erased_name_count, is_staff } = manifest;
    const parameters = { id, erased_voice_count, erased_name_count, student: is_staff ? undefined : user };
    for (const [name, value] of Object.entries(parameters))
      if (value !== undefined) url.searchParams.set(name, String(value));
    const response = await fetch(url, { signal });
    await checkResponse(response);
    return response.json();
  };
  const { reply } = await askAny(listGatewayUrls(link), askGateway, startTimeout(CHECK_TIMEOUT_MS));
  // A captive portal can answer with other JSON.
  if (reply.is_current !== false) return;
  const replacement = await store.removeIfUnchanged(manifest);
  if (replacement !== undefined) await checkDownload(link, { user, manifest: replacement, store });
}

/** Checks the downloads that `isSelected` accepts, one at a time, which leaves a join its connections. It never rejects. */
export async function removeRevokedDownloads(
  link: Link,
  isSelected: (download: StoredDownload) => boolean,
): Promise<void> {
  const downloads = await new DownloadStore(link).listAllDownloads().catch(() => []);
  for (const download of downloads.filter(isSelected)) await checkDownload(link, download).catch(() => {});
}
