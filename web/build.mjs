// Builds the browser client into dist, which the Go package in this directory embeds.

import { execFileSync } from "node:child_process";
import { existsSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { basename } from "node:path";
import { brotliCompressSync, gzipSync } from "node:zlib";
import { build } from "esbuild";

process.chdir(import.meta.dirname);

const wasmPath = "../bin/classroom.wasm";
execFileSync(
  "go",
  [
    "build",
    "-buildmode=c-shared",
    "-trimpath",
    "-buildvcs=false",
    "-ldflags=-s -w",
    "-o",
    wasmPath,
    "../cmd/classroom-wasm",
  ],
  {
    env: { ...process.env, GOOS: "wasip1", GOARCH: "wasm", CGO_ENABLED: "0" },
    stdio: "inherit",
  },
);

const { outputFiles } = await build({
  entryPoints: [
    { in: "src/lib/index.ts", out: "classroom" },
    { in: "src/worker/main.ts", out: "worker" },
    { in: "src/page/page.ts", out: "page" },
    { in: "src/page/page.css", out: "page" },
    { in: "src/page/index.html", out: "index" },
  ],
  absWorkingDir: import.meta.dirname,
  loader: { ".html": "copy" },
  outdir: "dist",
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2022",
  write: false,
});

const assets = new Map(outputFiles.map((file) => [basename(file.path), Buffer.from(file.contents)]));
assets.set("classroom.wasm", readFileSync(wasmPath));

for (const name of readdirSync("dist")) {
  if (name !== ".gitignore" && !assets.has(name.replace(/\.(br|gz)$/, ""))) rmSync(`dist/${name}`);
}
for (const [name, content] of assets) {
  const path = `dist/${name}`;
  // Brotli takes seconds on the module, so an unchanged asset is kept. It is written last, which makes
  // an interrupted build repeat it.
  if (!existsSync(path) || !readFileSync(path).equals(content)) {
    writeFileSync(`${path}.br`, brotliCompressSync(content));
    writeFileSync(`${path}.gz`, gzipSync(content, { level: 9 }));
    writeFileSync(path, content);
  }
  console.log(`${name}: ${content.length} bytes, ${readFileSync(`${path}.br`).length} with brotli`);
}
