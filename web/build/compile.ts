import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { unpackModule } from "../src/worker/unpack";
import { parseModule } from "./module";
import { packModule } from "./pack";
import { writeRuntimeOverlay } from "./runtime-overlay";
import { STRIPPED_GO_RELEASE, stripModule } from "./strip";

const env = { ...process.env, GOOS: "wasip1", GOARCH: "wasm", CGO_ENABLED: "0" };

function readGoSetting(name: string): string {
  return execFileSync("go", ["env", name], { encoding: "utf8" }).trim();
}

function buildModule(packagePath: string, outputPath: string, flags: string[], editsRuntime: boolean): void {
  const directory = mkdtempSync(join(tmpdir(), "classroom-overlay-"));
  try {
    const overlayFlags = editsRuntime ? [writeRuntimeOverlay(directory, env)] : [];
    const allFlags = ["-trimpath", "-buildvcs=false", "-ldflags=-w", ...overlayFlags, ...flags];
    execFileSync("go", ["build", ...allFlags, "-o", outputPath, packagePath], { env, stdio: "inherit" });
  } finally {
    rmSync(directory, { recursive: true });
  }
}

/** Compiles a Go package to `outputPath`, and returns the module stripped and packed. */
export function compileGoModule(packagePath: string, outputPath: string, flags: string[] = []): Uint8Array {
  const release = readGoSetting("GOVERSION");
  const isStripped = release.startsWith(STRIPPED_GO_RELEASE);
  // `go build` accepts no overlay of a toolchain that it has downloaded.
  const isDownloaded = readGoSetting("GOROOT").startsWith(readGoSetting("GOMODCACHE"));
  if (!isStripped || isDownloaded)
    console.warn(
      `the module is larger than necessary: install ${STRIPPED_GO_RELEASE} outside GOMODCACHE (this is ${release})`,
    );
  buildModule(packagePath, outputPath, flags, isStripped && !isDownloaded);
  const module = parseModule(readFileSync(outputPath));
  if (isStripped) stripModule(module);
  const packed = packModule(module);
  const { memory, functions } = parseModule(unpackModule(packed));
  if (!memory.equals(module.memory) || !Buffer.concat(functions).equals(Buffer.concat(module.functions)))
    throw new Error(`unpacking does not restore the module of ${packagePath}`);
  return packed;
}
