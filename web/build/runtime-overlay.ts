/**
 * Compiles Go's runtime without the diagnostics that a browser cannot enable or read: GODEBUG's checks, the tracer, the
 * profilers and the dumps after a fatal error. Each edit makes a condition constant, so the compiler still checks the code,
 * and the linker drops it with its strings and tables.
 *
 * A panic still prints its message, and then traps. A fatal error of the runtime only traps.
 */

import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";

/** The settings of GODEBUG that are 0 in a module without an environment. */
const UNSET_SETTINGS =
  "checkfinalizers|clobberfree|efence|gccheckmark|gcpacertrace|gcstoptheworld|gctrace|inittrace|sbrk|scavtrace|schedtrace";
/** These files print a panic's message. */
const PRINTING_FILES = ["error.go", "panic.go", "print.go"];

/** Returns an edit that starts the functions with `names` with `statement`. */
function prependStatement(names: string, statement: string): [RegExp, string] {
  return [new RegExp(`^func (${names})\\(.*\\{$`, "gm"), `$& ${statement};`];
}

/** By package, patterns and their replacements. */
const EDITS: Record<string, [RegExp, string][]> = {
  runtime: [
    [new RegExp(`\\bdebug\\.(${UNSET_SETTINGS}) (>|==|!=) `, "g"), "0 $2 "],
    [/(?<!func )\b(trace\.ok|traceEnabled|traceAllocFreeEnabled|traceShuttingDown)\(\)/g, "(false && $&)"],
    [/\bif (debug\.malloc|useCheckmark|inittrace\.active|goroutineProfile\.active)\b/g, "if false && $1"],
    [/^(\s+(throw|fatal))\(".*"\)$/gm, '$1("")'],
    prependStatement("traceback|tracebacktrap|tracebackothers|tracebackHexdump|goroutineheader", "abort(); return"),
    prependStatement("gcDumpObject|hexdumpWords|dumpgstatus|moduledataverify|typelinksinit", "return"),
    prependStatement("mProf_Malloc|mProf_Flush|saveblockevent|.* captureStack", "return"),
    prependStatement("printfloat(32|64)|printcomplex(64|128)|printanycustomtype", "return"),
  ],
  "internal/cpu": [prependStatement("processOptions", "return")],
  "internal/godebug": [prependStatement("init|.* IncNonDefault", "return"), prependStatement(".* Value", 'return ""')],
};

/** Writes the edited sources to `directory`, and returns the flag that makes `go build` use them. */
export function writeRuntimeOverlay(directory: string, env: NodeJS.ProcessEnv): string {
  const replacements: Record<string, string> = {};
  for (const [packageName, edits] of Object.entries(EDITS)) {
    const format = '{{.Dir}}\n{{join .GoFiles "\\n"}}';
    const listing = execFileSync("go", ["list", "-f", format, packageName], { env, encoding: "utf8" });
    const [sourceDirectory = "", ...fileNames] = listing.trim().split("\n");
    for (const fileName of fileNames) {
      const sourcePath = join(sourceDirectory, fileName);
      let text = readFileSync(sourcePath, "utf8");
      if (!PRINTING_FILES.includes(fileName)) text = text.replace(/^\t+print(ln)?\(.*\)$/gm, "if false {$&}");
      for (const [pattern, replacement] of edits) text = text.replace(pattern, replacement);
      replacements[sourcePath] = join(directory, `${packageName.replace("/", "-")}-${fileName}`);
      writeFileSync(replacements[sourcePath], text);
    }
  }
  const overlayPath = join(directory, "overlay.json");
  writeFileSync(overlayPath, JSON.stringify({ Replace: replacements }));
  return `-overlay=${overlayPath}`;
}
