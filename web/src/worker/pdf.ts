/**
 * The entry point of pdf-worker.js. PDF.js renders a page without the parts that it cannot read, and tells only its console,
 * even with `stopAtErrors`. This worker answers a DamageQuery from those warnings and from the file's checksums.
 */

import "pdfjs-dist/legacy/build/pdf.worker.mjs";
import type { DamageQuery } from "../shared/messages";
import { hasDamagedStream } from "./pdf-checksums";

/** Other warnings concern defects that PDF.js repairs, which many intact files have. The marker ffff is a JPEG fill byte. */
const DAMAGE_PATTERN =
  /Invalid stream|decodeScan(?!.*marker is: ffff)|Unknown command|Skipping command|Unterminated (hex )?string|while parsing scan data -- ignoring/;
/** These warnings follow any exception, including a failure of PDF.js itself on an intact file. */
const SKIPPED_CONTENT_PATTERN =
  /getOperatorList - ignoring (errors|XObject|Shading)|ignoring (sub-stream|pattern|shading|ColorSpace)|Unable to decode (inline )?image|(translate|preEvaluate)Font failed|translateFont - fetching/;

let isDamaged = false;
let hasSkippedContent = false;
const printWarning = console.warn;
console.warn = (...values: unknown[]) => {
  printWarning(...values);
  hasSkippedContent ||= SKIPPED_CONTENT_PATTERN.test(String(values[0]));
  isDamaged ||= DAMAGE_PATTERN.test(String(values[0]));
};

/** PDF.js also goes on without a font or a decoder that it cannot fetch. */
const fetchData = fetch;
self.fetch = async (url, options) => {
  try {
    const response = await fetchData(url, options);
    if (!response.ok) throw new TypeError(`${url} has status ${response.status}`);
    await response.clone().arrayBuffer();
    return response;
  } catch (error) {
    self.postMessage({ failedUrl: String(url) });
    throw error;
  }
};

/** PDF.js loads its color converter and CMYK profile with synchronous requests, and uses other colors if one fails. */
self.XMLHttpRequest = class extends XMLHttpRequest {
  #url = "";

  override open(method: string, url: string | URL): void {
    this.#url = String(url);
    super.open(method, url, false);
  }

  override send(): void {
    try {
      super.send();
    } finally {
      if (this.status !== 200) self.postMessage({ failedUrl: this.#url });
    }
  }
};

/** Decrypts the streams that PDF.js has used and whose first filter is FlateDecode, by their offset in the file. */
const decryptors = new Map<number, () => Uint8Array<ArrayBuffer>>();
type Filter = { name?: string } | undefined;
Object.assign(globalThis, {
  // build/main.ts adds the calls.
  /** Reads the SIZ segment of a JPEG 2000 image, which follows the start of the codestream. */
  hasSubsampledChroma(bytes: Uint8Array): boolean {
    const markers = [0xff, 0x4f, 0xff, 0x51];
    const start = bytes.findIndex((_, offset) => markers.every((value, index) => bytes[offset + index] === value));
    const [componentCount, , lumaStep, , , chromaStep = 0] = bytes.subarray(start + 41, start + 47);
    return start >= 0 && componentCount === 3 && lumaStep === 1 && chromaStep > 1;
  },
  recordJpegDamage() {
    isDamaged = true;
  },
  recordEncryptedStream(
    offset: number,
    dictionary: { getArray(key: string): Filter | Filter[] },
    decryptStream: () => Uint8Array<ArrayBuffer>,
  ) {
    if ([dictionary.getArray("Filter")].flat()[0]?.name === "FlateDecode") decryptors.set(offset, decryptStream);
  },
});

self.addEventListener("message", async ({ data }: MessageEvent<DamageQuery | object>) => {
  if (!("replyPort" in data)) return;
  isDamaged ||= await hasDamagedStream(data.file, decryptors.values()).catch(() => false);
  data.replyPort.postMessage({ isDamaged, hasSkippedContent });
});
