/** The downloaded files of one person's recordings, in the browser's CacheStorage. */

import type { Link } from "../page/link";
import { DOWNLOAD_CACHE_PREFIX, getDownloadsKey, loadValue, storeValue } from "../page/storage";
import type { Manifest } from "./timeline";

const MANIFEST_KEY = "/recording/manifest";
const CACHE_NAME_PATTERN = new RegExp(`^${DOWNLOAD_CACHE_PREFIX}\\d+/(.*)$`, "s");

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

export function hasSameErasures(a: Manifest, b: Manifest): boolean {
  return a.erased_voice_count === b.erased_voice_count && (a.erased_name_count ?? 0) === (b.erased_name_count ?? 0);
}

/** Adds files to the download that `startDownload` has opened. After its removal, they reach no other download. */
export type WriteFile = (name: string, file: ArrayBuffer) => Promise<void>;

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
    return this.#readStoredManifest(classId);
  }

  /** Selects the recording for the other methods. A download that has a voice or a name which has since been erased is removed. */
  async selectRecording(manifest: Manifest): Promise<void> {
    this.#classId = manifest.id;
    const stored = await this.#readStoredManifest(manifest.id);
    this.#hasSeenManifest = stored !== undefined;
    if (stored === undefined || !hasSameErasures(stored, manifest)) await this.removeFiles();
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

  /** Stores `manifest`, and keeps the stored files only if they have its erasure counts. The lock excludes other tabs. */
  async startDownload(manifest: Manifest): Promise<WriteFile> {
    const cacheName = this.#getCacheName(manifest.id);
    return await navigator.locks.request(cacheName, async (): Promise<WriteFile> => {
      await this.selectRecording(manifest);
      const cache = await caches.open(cacheName);
      const stored: StoredManifest = { ...manifest, is_staff: this.#link.role !== "student" };
      await cache.put(MANIFEST_KEY, new Response(JSON.stringify(stored)));
      this.#hasSeenManifest = true;
      return (name, file) => cache.put(getFileKey(name), new Response(file));
    });
  }

  /** Marks the download only if it has the manifest and all `names`, because another tab can remove it. Resolves with whether it did. */
  async markComplete(names: string[]): Promise<boolean> {
    for (const key of [...names.map(getFileKey), MANIFEST_KEY]) if (!(await this.#matchKey(key))) return false;
    if (!storeValue(getDownloadsKey(this.#link), [...this.#listCompleteIds(), this.#classId]))
      throw new DOMException("local storage refused the list of downloads", "QuotaExceededError");
    return true;
  }

  async removeFiles(classId = this.#classId): Promise<void> {
    const others = this.#listCompleteIds().filter((id) => id !== classId);
    storeValue(getDownloadsKey(this.#link), others.length > 0 ? others : undefined);
    if (this.isAvailable) await caches.delete(this.#getCacheName(classId)).catch(console.warn);
  }

  /** Removes the download of `manifest`, unless `startDownload` has stored another manifest since. Resolves with that one. */
  async removeIfUnchanged(manifest: StoredManifest): Promise<StoredManifest | undefined> {
    return await navigator.locks.request(this.#getCacheName(manifest.id), async () => {
      const stored = await this.#readStoredManifest(manifest.id);
      if (stored !== undefined && JSON.stringify(stored) !== JSON.stringify(manifest)) return stored;
      await this.removeFiles(manifest.id);
      return undefined;
    });
  }

  /** Resolves with whether `classId` has a download whose class name differs from the link's. */
  async hasOtherClassName(classId = this.#classId): Promise<boolean> {
    const stored = await this.#readStoredManifest(classId);
    return stored !== undefined && stored.name !== this.#link.className;
  }

  async #readStoredManifest(classId: number): Promise<StoredManifest | undefined> {
    return (await this.#matchKey(MANIFEST_KEY, classId))?.json();
  }

  #listCompleteIds(): number[] {
    return loadValue(getDownloadsKey(this.#link)) ?? [];
  }

  #getCacheName(classId: number): string {
    return `${DOWNLOAD_CACHE_PREFIX}${classId}/${this.#link.user}`;
  }

  /** A browser that refuses storage has no download. */
  async #matchKey(key: string, classId = this.#classId): Promise<Response | undefined> {
    if (!this.isAvailable) return undefined;
    return caches.match(key, { cacheName: this.#getCacheName(classId) }).catch(() => undefined);
  }
}
