/** Downloads from the cache that `asset_base_url` names. It is not trusted: an asset's version is a prefix of its SHA-256 digest. */

/** A CDN that sends nothing for this long is given up. */
export const CDN_IDLE_TIMEOUT_MS = 8000;
/** The number of hexadecimal digits of a version. */
export const VERSION_LENGTH = 32;

const CONTENT_TYPES: Record<string, string> = { js: "text/javascript", css: "text/css;charset=utf-8" };

/** Rejects with a TimeoutError, and calls `handleTimeout`, unless `step` settles within `timeoutMs`. */
function awaitData<Result>(step: Promise<Result>, timeoutMs: number, handleTimeout = () => {}): Promise<Result> {
  return new Promise((resolve, reject) => {
    const timerId = setTimeout(() => {
      reject(new DOMException(`no data of an asset for ${timeoutMs} ms`, "TimeoutError"));
      handleTimeout();
    }, timeoutMs);
    step.then(resolve, reject).finally(() => clearTimeout(timerId));
  });
}

/** Passes each chunk of a successful `response` to `handleChunk`. */
export async function readChunks(
  response: Promise<Response>,
  idleTimeoutMs: number,
  handleChunk: (chunk: Uint8Array<ArrayBuffer>) => void,
): Promise<void> {
  const { ok, status, body, url } = await awaitData(response, idleTimeoutMs);
  if (!ok || body === null) throw new Error(`the request for ${url} got HTTP ${status}`);
  const reader = body.getReader();
  const readChunk = () => awaitData(reader.read(), idleTimeoutMs, () => reader.cancel().catch(() => {}));
  for (let chunk = await readChunk(); !chunk.done; chunk = await readChunk()) handleChunk(chunk.value);
}

/** Rejects unless `content` has the version in `path`. The `integrity` of fetch would withhold a body's progress. */
export async function verifyAsset(path: string, content: BufferSource): Promise<void> {
  const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", content), 0, VERSION_LENGTH / 2);
  const version = Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("");
  if (!path.endsWith(`?v=${version}`)) throw new Error(`the content of ${path} has the version ${version}`);
}

/** Resolves with the verified asset, or with undefined after any failure. `path` is a file's name with its version. */
export async function fetchFromCdn(cdnUrl: string, path: string): Promise<Blob | undefined> {
  try {
    const chunks: BlobPart[] = [];
    await readChunks(fetch(cdnUrl + path), CDN_IDLE_TIMEOUT_MS, (chunk) => chunks.push(chunk));
    const blob = new Blob(chunks, { type: CONTENT_TYPES[/\.(\w+)\?/.exec(path)?.[1] ?? ""] ?? "" });
    await verifyAsset(path, await blob.arrayBuffer());
    return blob;
  } catch (error) {
    console.warn(`the CDN's ${path} is unusable: ${error}`);
    return undefined;
  }
}
