/** The part of WASI preview 1 that the Go runtime calls in a reactor module without files. */

const SUCCESS = 0;
const ERRNO_BAD_DESCRIPTOR = 8;
const ERRNO_NOT_IMPLEMENTED = 52;
const CLOCK_REALTIME = 0;

/** Returns the imports of the module "wasi_snapshot_preview1". Any other function fails with ENOSYS. */
export function createWasiImports(getBuffer: () => ArrayBuffer): WebAssembly.ModuleImports {
  const getView = () => new DataView(getBuffer());
  const decoder = new TextDecoder();
  let output = "";

  const writeZeroSizes = (countPointer: number, sizePointer: number) => {
    getView().setUint32(countPointer, 0, true);
    getView().setUint32(sizePointer, 0, true);
    return SUCCESS;
  };

  const functions: WebAssembly.ModuleImports = {
    args_sizes_get: writeZeroSizes,
    args_get: () => SUCCESS,
    environ_sizes_get: writeZeroSizes,
    environ_get: () => SUCCESS,
    sched_yield: () => SUCCESS,
    // EBADF ends the runtime's search for preopened directories.
    fd_prestat_get: () => ERRNO_BAD_DESCRIPTOR,
    clock_time_get(clockId: number, _precision: bigint, resultPointer: number) {
      // The runtime aborts if the monotonic clock reads 0, which a coarse performance.now() can.
      const milliseconds = performance.now() + (clockId === CLOCK_REALTIME ? performance.timeOrigin : 1);
      getView().setBigUint64(resultPointer, BigInt(Math.round(milliseconds * 1e6)), true);
      return SUCCESS;
    },
    // The runtime polls only to sleep, and aborts on an error. It reads the clock again after an early return.
    poll_oneoff(_subscriptions: number, _events: number, _count: number, resultPointer: number) {
      getView().setUint32(resultPointer, 0, true);
      return SUCCESS;
    },
    random_get(pointer: number, size: number) {
      crypto.getRandomValues(new Uint8Array(getBuffer(), pointer, size));
      return SUCCESS;
    },
    // Only a panic writes, and proc_exit or a trap follows.
    fd_write(_descriptor: number, vectorsPointer: number, vectorCount: number, resultPointer: number) {
      const view = getView();
      let totalSize = 0;
      for (let index = 0; index < vectorCount; index++) {
        const pointer = view.getUint32(vectorsPointer + 8 * index, true);
        const size = view.getUint32(vectorsPointer + 8 * index + 4, true);
        output += decoder.decode(new Uint8Array(view.buffer, pointer, size));
        totalSize += size;
      }
      const lines = output.split("\n");
      output = lines.pop() ?? "";
      for (const line of lines) console.error(line);
      view.setUint32(resultPointer, totalSize, true);
      return SUCCESS;
    },
    proc_exit(code: number) {
      throw new Error(`the WebAssembly client exited with code ${code}`);
    },
  };
  return new Proxy(functions, { get: (target, name: string) => target[name] ?? (() => ERRNO_NOT_IMPLEMENTED) });
}
