/** Builds the library's type declarations as one file. */

import { execFileSync } from "node:child_process";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";

/** Turns the declarations of the source file at `path` into an ambient module. */
function wrapModule(path: string, text: string): string {
  const name = path === "lib/index.d.ts" ? "classroom" : `classroom/${path.replace(".d.ts", "")}`;
  const body = text
    .replace(/^(export )?declare /gm, "$1")
    .replace(
      /(from |import\()"(\..*?)"/g,
      (_, prefix, target) => `${prefix}"${join("classroom", dirname(path), target)}"`,
    );
  return `declare module "${name}" {\n${body}}\n`;
}

/** Returns the declarations of the module "classroom". */
export function buildDeclarations(): string {
  const directory = mkdtempSync(join(tmpdir(), "classroom-types-"));
  try {
    execFileSync("node_modules/.bin/tsc", ["-p", "tsconfig.declarations.json", "--outDir", directory], {
      stdio: "inherit",
    });
    const paths = readdirSync(directory, { recursive: true, encoding: "utf8" }).filter((path) =>
      path.endsWith(".d.ts"),
    );
    return paths
      .sort()
      .map((path) => wrapModule(path, readFileSync(join(directory, path), "utf8")))
      .join("");
  } finally {
    rmSync(directory, { recursive: true });
  }
}
