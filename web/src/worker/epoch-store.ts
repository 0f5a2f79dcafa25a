/**
 * Keeps the teacher's stamping state for the next session in this browser, so that a reload needs no floor control.
 * A synchronous access handle gives both things that this takes: a write that ends before the stamp is sent, and an
 * exclusive lock, which shows that the session before has ended.
 */

const FILE_PREFIX = "classroom-epoch";
const RETRY_INTERVAL_MS = 250;
/** Outlasts a class. */
const FILE_LIFETIME_MS = 48 * 3_600_000;

/** A file that another session has locked or deleted meanwhile is skipped. */
async function deleteExpiredFiles(directory: FileSystemDirectoryHandle): Promise<void> {
  const deleteIfExpired = async (name: string) => {
    const { lastModified } = await (await directory.getFileHandle(name)).getFile();
    if (Date.now() - lastModified > FILE_LIFETIME_MS) await directory.removeEntry(name);
  };
  for await (const name of directory.keys())
    if (name.startsWith(FILE_PREFIX)) await deleteIfExpired(name).catch(() => {});
}

/** Without the file, it loads and saves nothing, and a reloaded teacher waits for floor control. */
export class EpochStore {
  #file: FileSystemSyncAccessHandle | undefined;
  readonly #fileName: string;

  /** Each class has its own file, because other tabs can have other classes open. */
  constructor(classId: number) {
    this.#fileName = `${FILE_PREFIX}-${classId}`;
  }

  /** Waits for the lock for as long as another session has it. */
  async open(): Promise<void> {
    try {
      const directory = await navigator.storage.getDirectory();
      this.#file = await (await directory.getFileHandle(this.#fileName, { create: true })).createSyncAccessHandle();
      deleteExpiredFiles(directory).catch(() => {});
    } catch (error) {
      // Browsers name a lock that is taken differently. Any other error means that this context has no such files.
      const isLocked =
        error instanceof DOMException && ["NoModificationAllowedError", "InvalidStateError"].includes(error.name);
      if (isLocked) setTimeout(() => this.open(), RETRY_INTERVAL_MS);
    }
  }

  /** Fills `buffer`, and returns the number of bytes read. */
  load(buffer: Uint8Array): number {
    return this.#file?.read(buffer, { at: 0 }) ?? 0;
  }

  save(state: Uint8Array): void {
    try {
      if (this.#file === undefined || this.#file.write(state, { at: 0 }) === state.length) return;
    } catch {
      // The disk is full.
    }
    // An older state must not be resumed. If this fails too, the session ends before it sends the stamp.
    this.#file?.truncate(0);
  }
}
