// Builds the browser client into dist, which the Go package in this directory embeds.

import { createHash } from "node:crypto";
import { cpSync, existsSync, mkdirSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { basename, dirname } from "node:path";
import { brotliCompressSync, constants, gzipSync } from "node:zlib";
import { type BuildOptions, build, type Plugin } from "esbuild";
import { VERSION_LENGTH } from "../src/lib/cdn";
import { en } from "../src/page/locales/en";
import { en as replayEn } from "../src/replay/locales/en";
import { compileGoModule } from "./compile";
import { buildDeclarations } from "./declarations";

process.chdir(dirname(import.meta.dirname));

/** The module with its symbols, for looking up the function indexes of a stack trace. */
const wasmPath = "../bin/classroom.wasm";
// These packages do little or nothing for each packet. Without inlining, the download is over 30 KB smaller.
const coldPackages = [
  // A packet causes few allocations, and the runtime saves another 30 KB (journal/decisions/browser-carrier.md).
  "runtime",
  ...["encoding/binary", "reflect", "strconv", "strings", "syscall", "time"],
  ...["bisect", "byteorder", "godebug", "strconv"].map((name) => `internal/${name}`),
  ...["../cmd/classroom-wasm", "../internal/class", "../internal/codec", "../internal/view", "../internal/wire"],
];
const goFlags = ["-buildmode=c-shared", ...coldPackages.map((name) => `-gcflags=${name}=-l`)];
const packedModule = compileGoModule("../cmd/classroom-wasm", wasmPath, goFlags);
const assets = new Map<string, Uint8Array>([["classroom.wasm", packedModule]]);

const moduleShares = measureCompressedShares(packedModule);

/** Returns the shares that src/lib/module-download.ts describes. The parts of the module compress very unequally. */
function measureCompressedShares(content: Uint8Array, partCount = 24): number[] {
  const partSize = Math.ceil(content.length / partCount);
  let totalSize = 0;
  const sizes = Array.from({ length: partCount }, (_, index) => {
    totalSize += gzipSync(content.subarray(index * partSize, (index + 1) * partSize)).length;
    return totalSize;
  });
  return [0, ...sizes].map((size) => Number((size / totalSize).toFixed(3)));
}

/** Returns the prefix of an asset's ETag in handler.go. */
function getVersion(name: string): string {
  return createHash("sha256")
    .update(assets.get(name) as Uint8Array)
    .digest("hex")
    .slice(0, VERSION_LENGTH);
}

/**
 * PDF.js has no API for a file's decrypted streams or malformed JPEG scans, so this makes it pass them to src/worker/pdf.ts.
 * It also corrects two of its results.
 */
const decryptedStreamPlugin: Plugin = {
  name: "decrypted-streams",
  setup({ onLoad }) {
    onLoad({ filter: /pdf\.worker\.mjs$/ }, ({ path }) => {
      const statement = "stream = cipherTransform.createStream(stream, length);";
      const copy = "cipherTransform.createStream(lexer.stream.makeSubStream(startPos, length, dict), length)";
      const additions = {
        [statement]: `recordEncryptedStream(startPos, dict, () => ${copy}.getBytes());`,
        "component.blockData[blockOffset + z] = receiveAndExtend(s);": "if (k > 63) recordJpegDamage();",
        // Only a restart marker may precede a scan's last block.
        "bitsCount = 0;\n    fileMarker = findNextFileMarker(data, view, offset);":
          "if (mcu < mcuExpected && !/ffd[0-7]/.test(fileMarker?.marker.toString(16))) recordJpegDamage();",
        // A form field that is lower than half a line would get an infinite line height.
        "let numberOfLines = Math.round(height / lineHeight);": "numberOfLines ||= 1;",
        // OpenJPEG converts subsampled YCbCr only if numComponents is 0, and then returns RGBA.
        "const padComponents = numComponents !== undefined;": `if (numComponents === 3 && hasSubsampledChroma(bytes))
          return (await this.decode(bytes, { numComponents: 0, reducePower })).filter((_, index) => index % 4 !== 3);`,
      };
      let contents = readFileSync(path, "utf8");
      for (const [existing, added] of Object.entries(additions)) {
        const parts = contents.split(existing);
        if (parts.length !== 2) throw new Error(`${path} has ${parts.length - 1} statements "${existing}", expected 1`);
        contents = parts.join(`${existing} ${added}`);
      }
      return { contents };
    });
  },
};

/** Bundles `entryPoints`, which can refer to the versions of the assets that were built before. */
async function bundle(
  entryPoints: NonNullable<BuildOptions["entryPoints"]>,
  definitions: Record<string, string> = {},
  overrides: BuildOptions = {},
): Promise<void> {
  const versions = Object.fromEntries([...assets.keys()].map((name) => [name, getVersion(name)]));
  const { outputFiles } = await build({
    entryPoints,
    absWorkingDir: process.cwd(),
    define: {
      ASSET_VERSIONS: JSON.stringify(versions),
      HAS_STAFF_CONTROLS: "false",
      MODULE_SIZE: String(packedModule.length),
      NETWORK_ERROR_TEXT: JSON.stringify(en["error.network"]),
      MODULE_SHARES: JSON.stringify(moduleShares),
      ...definitions,
    },
    outdir: "dist",
    bundle: true,
    minify: true,
    loader: { ".woff2": "dataurl" },
    charset: "utf8",
    format: "esm",
    // The oldest browsers that src/page/browser-check.ts admits.
    target: ["chrome87", "firefox98", "safari15.4"],
    plugins: [decryptedStreamPlugin],
    ...overrides,
    write: false,
  });
  for (const file of outputFiles) assets.set(basename(file.path), Buffer.from(file.contents));
}

await bundle({ worker: "src/worker/main.ts", worklet: "src/worklet/main.ts", opus: "src/worker/opus.ts" });
await bundle({ "pdf-worker": "src/worker/pdf.ts" });
await bundle({ course: "src/page/lobby/course.ts" });
await bundle({ pdf: "src/page/slides/pdf.ts", tex: "src/page/quiz/tex.ts" });
await bundle({ tex: "node_modules/temml/dist/Temml-Local.css" });
await bundle([
  { in: "src/replay/main.ts", out: "replay" },
  { in: "src/replay/replay.css", out: "replay" },
]);
await bundle({ staff: "src/page/main.ts" }, { HAS_STAFF_CONTROLS: "true" });
await bundle([
  { in: "src/lib/index.ts", out: "classroom" },
  { in: "src/page/main.ts", out: "page" },
  { in: "src/page/styles/main.css", out: "page" },
]);
await bundle({ "service-worker": "src/service-worker/main.ts" });
await bundle(
  { boot: "src/page/browser-check.ts" },
  {
    "import.meta.url": "location.href",
    OLD_BROWSER_TEXTS: JSON.stringify([en["browser.unsupported"], en["browser.tooOld"]]),
  },
  { format: "iife", target: "es2017" },
);
const html = readFileSync("src/page/index.html", "utf8").replace("<script>", () => `<script>${assets.get("boot.js")}`);
assets.delete("boot.js");
assets.set("index.html", Buffer.from(html));
assets.set("classroom.d.ts", Buffer.from(buildDeclarations()));

assets.set("icon.svg", readFileSync("src/page/icon.svg"));
const replayEntries = Object.entries(replayEn).map(([key, text]) => [`replay.${key}`, text]);
const template = { ...en, ...Object.fromEntries(replayEntries) };
assets.set("locales/en.json", Buffer.from(`${JSON.stringify(template, null, 2)}\n`));

for (const name of readdirSync("dist")) {
  if (name !== ".gitignore" && !assets.has(name.replace(/\.(br|gz)$/, ""))) rmSync(`dist/${name}`, { recursive: true });
}
// PDF.js fetches these fonts, character maps and image decoders when a file needs them. They include their licences.
for (const name of ["cmaps", "iccs", "standard_fonts", "wasm"]) {
  const filter = (path: string) => !path.endsWith(".js") && !/quickjs/i.test(path);
  cpSync(`node_modules/pdfjs-dist/${name}`, `dist/pdf/${name}`, { recursive: true, filter });
}
mkdirSync("dist/locales");
for (const [name, content] of assets) {
  const path = `dist/${name}`;
  // Brotli takes seconds on the module, so an unchanged asset is kept. It is written last, which makes
  // an interrupted build repeat it.
  if (!existsSync(path) || !readFileSync(path).equals(content)) {
    // The default window of 4 MiB is smaller than the module.
    writeFileSync(`${path}.br`, brotliCompressSync(content, { params: { [constants.BROTLI_PARAM_LGWIN]: 23 } }));
    writeFileSync(`${path}.gz`, gzipSync(content, { level: 9 }));
    writeFileSync(path, content);
  }
  console.log(`${name}: ${content.length} bytes, ${readFileSync(`${path}.br`).length} with brotli`);
}
