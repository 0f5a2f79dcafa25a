/** A local cluster of real processes. */

import { execFileSync } from "node:child_process";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { Role } from "../../src/lib";
import { startServer } from "./process";

export const binary = process.env.CLASSROOM_BINARY ?? "../bin/classroom";

// The commands that tests run must not find an operator's cluster.
delete process.env.CLASSROOM_CONFIG;

/** Owns clean-up functions. A test's context is one. */
export interface Scope {
  after(cleanUp: () => unknown): void;
}

/** Runs `action` outside a test, and then its clean-up functions in reverse order. */
export async function runInScope<Result>(action: (scope: Scope) => Promise<Result>): Promise<Result> {
  const cleanUps: (() => unknown)[] = [];
  try {
    return await action({ after: (cleanUp) => cleanUps.unshift(cleanUp) });
  } finally {
    for (const cleanUp of cleanUps) await cleanUp();
  }
}

/** The line that `classroom dev --json` prints. */
interface ClusterDescription {
  gateway_url: string;
  operator_url: string;
  class: string;
  config: string;
}

export interface Cluster extends ClusterDescription {
  directory: string;
  issueToken(role: Role | "admin", user: string, name: string, className?: string, lifetime?: string): string;
  /** Sends a request with an operator's token. */
  requestAsAdmin(method: string, path: string, body?: object): Promise<Response>;
  /** Sends `signal` to the nodes with the ID `selector`, or whose name starts with it. Returns their process IDs. */
  signalNodes(selector: number | string, signal: NodeJS.Signals): string[];
}

/** Runs `classroom dev`, without its own teacher, until the end of `scope`. */
export async function startCluster(scope: Scope, flags = ["--no-teacher"], binaryPath = binary): Promise<Cluster> {
  const directory = mkdtempSync(join(tmpdir(), "classroom-web-"));
  const args = ["dev", "--port", "0", "--json", "--directory", directory, ...flags];
  const { description, pid, stop } = await startServer<ClusterDescription>(binaryPath, args);
  scope.after(async () => {
    await stop();
    rmSync(directory, { recursive: true });
  });
  const issueToken: Cluster["issueToken"] = (role, user, name, className = description.class, lifetime = "12h") => {
    const scopeFlags = role === "admin" ? [] : ["--class", className];
    const claims = [...scopeFlags, "--role", role, "--user", user, "--name", name, "--lifetime", lifetime];
    return execFileSync(binaryPath, ["token", "--config", description.config, ...claims], { encoding: "utf8" }).trim();
  };
  return {
    ...description,
    directory,
    issueToken,
    requestAsAdmin(method, path, body) {
      const headers = { Authorization: `Bearer ${issueToken("admin", "admin", "Admin")}` };
      return fetch(description.gateway_url + path, { method, headers, body: body ? JSON.stringify(body) : null });
    },
    signalNodes(selector, signal) {
      const config = readFileSync(description.config, "utf8");
      const name =
        typeof selector === "string" ? selector : new RegExp(`\\bid: ${selector}\\s+name: (\\S+)`).exec(config)?.[1];
      const childPids = readdirSync(`/proc/${pid}/task`).flatMap((task) =>
        readFileSync(`/proc/${pid}/task/${task}/children`, "utf8").split(" ").filter(Boolean),
      );
      const isSelected = (argument: string) =>
        typeof selector === "string" ? argument.startsWith(selector) : argument === name;
      const nodePids = childPids.filter((childPid) =>
        readFileSync(`/proc/${childPid}/cmdline`, "utf8").split("\0").slice(2).some(isSelected),
      );
      if (nodePids.length === 0) throw new Error(`no child of process ${pid} is the node ${selector}`);
      for (const nodePid of nodePids) process.kill(Number(nodePid), signal);
      return nodePids;
    },
  };
}
