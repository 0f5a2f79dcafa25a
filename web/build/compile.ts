import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { unpackModule } from "../src/worker/unpack";
import { parseModule } from "./module";
import { packModule } from "./pack";
import { STRIPPED_GO_RELEASE, stripModule } from "./strip";

/** Compiles a Go package to `outputPath`, and returns the module stripped and packed. */
export function compileGoModule(packagePath: string, outputPath: string, flags: string[] = []): Uint8Array {
  execFileSync(
    "go",
    ["build", "-trimpath", "-buildvcs=false", "-ldflags=-w", ...flags, "-o", outputPath, packagePath],
    {
      env: { ...process.env, GOOS: "wasip1", GOARCH: "wasm", CGO_ENABLED: "0" },
      stdio: "inherit",
    },
  );
  const module = parseModule(readFileSync(outputPath));
  const release = execFileSync("go", ["env", "GOVERSION"], { encoding: "utf8" }).trim();
  if (release.startsWith(STRIPPED_GO_RELEASE)) stripModule(module);
  else console.warn(`the module is not stripped: build/strip.ts is for ${STRIPPED_GO_RELEASE}, and this is ${release}`);
  const packed = packModule(module);
  const { memory, functions } = parseModule(unpackModule(packed));
  if (!memory.equals(module.memory) || !Buffer.concat(functions).equals(Buffer.concat(module.functions)))
    throw new Error(`unpacking does not restore the module of ${packagePath}`);
  return packed;
}
