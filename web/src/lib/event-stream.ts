/** Reads a gateway's server-sent events. EventSource hides keepalives and partial messages, so it cannot tell a dead connection. */

/** Three of the gateway's keepalive intervals. */
const IDLE_TIMEOUT_MS = 3000;
const RETRY_DELAY_MS = 2000;
const DATA_PREFIX = "data: ";

export interface StreamObserver {
  handleMessage(data: string): void;
  /** The stream has ended or is silent, and will be opened again. */
  handleInterruption(): void;
  /** The gateway has refused the request. Nothing follows. */
  handleRefusal(): void;
}

export class EventStream {
  readonly #url: string;
  readonly #observer: StreamObserver;
  #controller = new AbortController();
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(url: string, observer: StreamObserver) {
    this.#url = url;
    this.#observer = observer;
    void this.#openStream(IDLE_TIMEOUT_MS);
  }

  close(): void {
    clearTimeout(this.#timer);
    this.#controller.abort();
  }

  /** The timeout doubles while nothing arrives, because a narrow link may still be carrying the abandoned replies. */
  #restartTimeout(timeoutMs: number): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#reopenStream(0, 2 * timeoutMs), timeoutMs);
  }

  #reopenStream(delayMs: number, timeoutMs: number): void {
    this.close();
    this.#timer = setTimeout(() => this.#openStream(timeoutMs), delayMs);
    this.#observer.handleInterruption();
  }

  async #openStream(timeoutMs: number): Promise<void> {
    this.#controller = new AbortController();
    const { signal } = this.#controller;
    this.#restartTimeout(timeoutMs);
    try {
      const { ok, body } = await fetch(this.#url, {
        signal,
        cache: "no-store",
        headers: { Accept: "text/event-stream" },
      });
      if (ok && body) await this.#readMessages(body.getReader(), signal);
      else if (!signal.aborted) {
        this.close();
        this.#observer.handleRefusal();
      }
    } catch {
      // A failed connection is handled like the end of the stream.
    }
    if (!signal.aborted) this.#reopenStream(RETRY_DELAY_MS, IDLE_TIMEOUT_MS);
  }

  /** The gateway writes each message as one line. */
  async #readMessages(reader: ReadableStreamDefaultReader<Uint8Array>, signal: AbortSignal): Promise<void> {
    const decoder = new TextDecoder();
    let partialLine = "";
    for (let chunk = await reader.read(); !chunk.done && !signal.aborted; chunk = await reader.read()) {
      this.#restartTimeout(IDLE_TIMEOUT_MS);
      const lines = decoder.decode(chunk.value, { stream: true }).split("\n");
      lines[0] = partialLine + lines[0];
      partialLine = lines.pop() as string;
      for (const line of lines) {
        // In its own microtask, a handler's exception is reported and loses no other message.
        if (line.startsWith(DATA_PREFIX))
          queueMicrotask(() => signal.aborted || this.#observer.handleMessage(line.slice(DATA_PREFIX.length)));
      }
    }
  }
}
