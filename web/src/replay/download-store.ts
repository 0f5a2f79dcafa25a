/** The downloaded files of one person's recordings, in the browser's CacheStorage. */

import type { Link } from "../page/link";
import { getDownloadsKey, loadValue, storeValue } from "../page/storage";
import type { Manifest } from "./timeline";

const MANIFEST_KEY = "/recording/manifest";

function getFileKey(name: string): string {
  return `/recording/files/${name}`;
}

/** A download's ID is in local storage once it is complete, where the page finds it without loading this module. */
export class DownloadStore {
  /** False outside a secure context. */
  readonly isAvailable = "caches" in globalThis;
  readonly #link: Link;
  #classId = 0;
  #hasSeenManifest = false;

  constructor(link: Link) {
    this.#link = link;
  }

  /** Resolves with the manifest of a complete download: that of `classId`, or else the newest with the link's class name. */
  async readManifest(classId = this.#listCompleteIds().pop()): Promise<Manifest | undefined> {
    if (classId === undefined || !this.isComplete(classId)) return undefined;
    return (await this.#matchKey(MANIFEST_KEY, classId))?.json();
  }

  /** Selects the recording for the other methods. A download that has a voice which has since been erased is removed. */
  async selectRecording({ id, erased_voice_count }: Manifest): Promise<void> {
    this.#classId = id;
    const stored: Manifest | undefined = await (await this.#matchKey(MANIFEST_KEY))?.json();
    this.#hasSeenManifest = stored !== undefined;
    if (stored?.erased_voice_count !== erased_voice_count) await this.removeFiles();
  }

  isComplete(classId = this.#classId): boolean {
    return this.#listCompleteIds().includes(classId);
  }

  /** If it returns false, a reader need not wait for the storage. */
  mayHaveFiles(): boolean {
    return this.#hasSeenManifest || this.isComplete();
  }

  async hasStarted(): Promise<boolean> {
    return (await this.#matchKey(MANIFEST_KEY)) !== undefined;
  }

  async readFile(name: string): Promise<ArrayBuffer | undefined> {
    return (await this.#matchKey(getFileKey(name)))?.arrayBuffer();
  }

  async writeFile(name: string, file: ArrayBuffer): Promise<void> {
    await (await this.#openCache()).put(getFileKey(name), new Response(file));
  }

  async writeManifest(manifest: Manifest): Promise<void> {
    this.#hasSeenManifest = true;
    await (await this.#openCache()).put(MANIFEST_KEY, new Response(JSON.stringify(manifest)));
  }

  markComplete(): void {
    if (!storeValue(getDownloadsKey(this.#link), [...this.#listCompleteIds(), this.#classId]))
      throw new DOMException("local storage refused the list of downloads", "QuotaExceededError");
  }

  async removeFiles(classId = this.#classId): Promise<void> {
    const others = this.#listCompleteIds().filter((id) => id !== classId);
    storeValue(getDownloadsKey(this.#link), others.length > 0 ? others : undefined);
    if (this.isAvailable) await caches.delete(this.#getCacheName(classId)).catch(console.warn);
  }

  #listCompleteIds(): number[] {
    return loadValue(getDownloadsKey(this.#link)) ?? [];
  }

  #getCacheName(classId: number): string {
    return `recording/${classId}/${this.#link.user}`;
  }

  #openCache(): Promise<Cache> {
    return caches.open(this.#getCacheName(this.#classId));
  }

  /** A browser that refuses storage has no download. */
  async #matchKey(key: string, classId = this.#classId): Promise<Response | undefined> {
    if (!this.isAvailable) return undefined;
    return caches.match(key, { cacheName: this.#getCacheName(classId) }).catch(() => undefined);
  }
}
