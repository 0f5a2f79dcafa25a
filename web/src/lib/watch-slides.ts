/** The slides of a WHEP session (docs/standard-endpoints.md). */

/** The gateway announces slides without their images, and only to the sessions that it has by then. */
export type SlideAnnouncement = { type: "encryptedSlide"; id: number } | { type: "slide"; id: number; key: string };

const RETRY_DELAY_MS = 2000;
/** After this time without any bytes, a further attempt runs beside one that may have stalled. It doubles with each such attempt. */
const STALL_TIMEOUT_MS = 10_000;

async function decryptSlide(encrypted: ArrayBuffer, base64Key: string): Promise<Blob> {
  const keyBytes = Uint8Array.from(atob(base64Key), (character) => character.charCodeAt(0));
  const key = await crypto.subtle.importKey("raw", keyBytes, "AES-CTR", false, ["decrypt"]);
  const parameters = { name: "AES-CTR", counter: new Uint8Array(16), length: 64 };
  return new Blob([await crypto.subtle.decrypt(parameters, key, encrypted)]);
}

export class SlideLoader {
  readonly #resourceUrl: string | URL;
  readonly #handleSlide: (id: number, image: Blob) => void;
  /** The prefetched images that wait for their keys. A failed fetch yields undefined. */
  readonly #encrypted = new Map<number, Promise<ArrayBuffer | undefined>>();
  /** Whether each slide has been delivered, or is still being loaded. */
  readonly #states = new Map<number, Promise<boolean>>();
  readonly #deliveredIds = new Set<number>();
  readonly #stallCounts = new Map<number, number>();
  /** Identifies the newest call of `setShownSlide`. */
  #generation = 0;
  /** Signals the bytes of any slide, because they share a link. */
  readonly #progress = new EventTarget();

  constructor(resourceUrl: string | URL, handleSlide: (id: number, image: Blob) => void) {
    this.#resourceUrl = resourceUrl;
    this.#handleSlide = handleSlide;
  }

  handleAnnouncement(event: SlideAnnouncement): void {
    if (event.type === "slide") {
      this.loadSlide(event.id, event.key);
      return;
    }
    const fetchEncrypted = async () => (await this.#fetchImage(`${event.id}/encrypted`))?.arrayBuffer();
    this.#encrypted.set(
      event.id,
      fetchEncrypted().catch(() => undefined),
    );
  }

  /** Loads the slide of the shown page, and repeats that until it has been delivered. */
  setShownSlide(id: number | undefined): void {
    const generation = ++this.#generation;
    const loadUntilDelivered = async () => {
      if (id === undefined || generation !== this.#generation) return;
      this.loadSlide(id);
      if (!(await this.#states.get(id))) setTimeout(loadUntilDelivered, RETRY_DELAY_MS);
    };
    void loadUntilDelivered();
  }

  /** Delivers a slide whose page is shown, unless it has been delivered. */
  loadSlide(id: number, key?: string): void {
    const deliverImage = async () => {
      const image = (await this.#takePrefetched(id, key)) ?? (await this.#fetchImage(id));
      if (image === undefined || this.#deliveredIds.has(id)) return;
      this.#deliveredIds.add(id);
      this.#handleSlide(id, image);
    };
    const runAttempt = () =>
      new Promise<void>((resolve, reject) => {
        const stallCount = this.#stallCounts.get(id) ?? 0;
        let timer: ReturnType<typeof setTimeout> | undefined;
        const stopTimer = () => {
          clearTimeout(timer);
          this.#progress.removeEventListener("data", restartTimer);
        };
        const restartTimer = () => {
          clearTimeout(timer);
          timer = setTimeout(() => {
            stopTimer();
            this.#stallCounts.set(id, stallCount + 1);
            resolve();
          }, STALL_TIMEOUT_MS << stallCount);
        };
        restartTimer();
        this.#progress.addEventListener("data", restartTimer);
        void deliverImage().then(resolve, reject).finally(stopTimer);
      }).then(() => this.#deliveredIds.has(id));
    const previous = this.#states.get(id) ?? Promise.resolve(false);
    this.#states.set(
      id,
      previous.then(() => this.#deliveredIds.has(id) || runAttempt()).catch(() => false),
    );
  }

  async #takePrefetched(id: number, key: string | undefined): Promise<Blob | undefined> {
    // Only a secure context has crypto.subtle.
    if (key === undefined || !isSecureContext) return undefined;
    const encrypted = await this.#encrypted.get(id);
    this.#encrypted.delete(id);
    return encrypted && decryptSlide(encrypted, key);
  }

  async #fetchImage(path: number | string): Promise<Blob | undefined> {
    const { ok, body, headers } = await fetch(`${this.#resourceUrl}/slides/${path}`);
    if (!ok || body === null) return undefined;
    const reader = body.getReader();
    const chunks: BlobPart[] = [];
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      chunks.push(chunk.value);
      this.#progress.dispatchEvent(new Event("data"));
    }
    return new Blob(chunks, { type: headers.get("Content-Type") ?? "" });
  }
}
