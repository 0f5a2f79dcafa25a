/** The downloaded files of one person's recordings, in the browser's CacheStorage. */

import type { Link } from "../page/link";
import { getDownloadsKey, loadValue, storeValue } from "../page/storage";
import type { Manifest } from "./timeline";

const MANIFEST_KEY = "/recording/manifest";
const CACHE_NAME_PATTERN = /^recording\/\d+\/(.*)$/s;

/** What a gateway needs to decide whether a download may stay. */
export interface StoredManifest extends Manifest {
  /** Set for a teacher or a moderator, who also has unpublished recordings. */
  is_staff?: boolean;
}

/** A complete or partial download of any person in this browser. */
export interface StoredDownload {
  user: string;
  manifest: StoredManifest;
  store: DownloadStore;
}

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

  /** Lists the downloads of all classes and people. */
  async listAllDownloads(): Promise<StoredDownload[]> {
    const downloads: StoredDownload[] = [];
    for (const cacheName of this.isAvailable ? await caches.keys().catch(() => []) : []) {
      const user = CACHE_NAME_PATTERN.exec(cacheName)?.[1];
      if (user === undefined) continue;
      const manifest: StoredManifest | undefined = await (await caches.match(MANIFEST_KEY, { cacheName }))?.json();
      if (manifest === undefined) continue;
      downloads.push({ user, manifest, store: new DownloadStore({ ...this.#link, className: manifest.name, user }) });
    }
    return downloads;
  }

  /** Lists the complete downloads that the link covers, the latest lesson first. One whose course is unknown may be in any. */
  async listManifests(): Promise<Manifest[]> {
    const { className, course } = this.#link;
    const isCovered = ({ name, start, course: storedCourse }: Manifest) =>
      (className === "" || className === name) && (course === "" || start === undefined || course === storedCourse);
    return (await this.listAllDownloads())
      .filter(
        ({ user, manifest, store }) => user === this.#link.user && store.isComplete(manifest.id) && isCovered(manifest),
      )
      .map(({ manifest }) => manifest)
      .sort((a, b) => new Date(b.start ?? 0).getTime() - new Date(a.start ?? 0).getTime());
  }

  /** Resolves with the manifest of the download of `classId`, if that is complete. */
  async readManifest(classId: number | undefined): Promise<Manifest | undefined> {
    if (classId === undefined || !this.isComplete(classId)) return undefined;
    return (await this.#matchKey(MANIFEST_KEY, classId))?.json();
  }

  /** Selects the recording for the other methods. A download that has a voice or a name which has since been erased is removed. */
  async selectRecording({ id, erased_voice_count, erased_name_count = 0 }: Manifest): Promise<void> {
    this.#classId = id;
    const stored: Manifest | undefined = await (await this.#matchKey(MANIFEST_KEY))?.json();
    this.#hasSeenManifest = stored !== undefined;
    if (stored?.erased_voice_count !== erased_voice_count || (stored.erased_name_count ?? 0) !== erased_name_count)
      await this.removeFiles();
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
    const stored: StoredManifest = { ...manifest, is_staff: this.#link.role !== "student" };
    await (await this.#openCache()).put(MANIFEST_KEY, new Response(JSON.stringify(stored)));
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
