/** Starts servers and waits for conditions. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

/** Generous, because the tests assert order and content, not speed. */
export const TIMEOUT_MS = 60_000;

export interface Server<Description> {
  description: Description;
  pid: number;
  sendSignal(signal: NodeJS.Signals): void;
  stop(): Promise<void>;
}

// Each server has an exit listener, and each join over an impaired link starts a server.
process.setMaxListeners(0);

/** Starts a process that prints one line of JSON when it is ready. */
export async function startServer<Description>(command: string, args: string[]): Promise<Server<Description>> {
  const child = spawn(command, args, { stdio: ["ignore", "pipe", "pipe"] });
  let log = "";
  child.stderr.on("data", (chunk) => {
    log += chunk;
  });
  const exit = once(child, "close");
  const terminate = () => child.kill("SIGTERM") && child.kill("SIGCONT");
  process.once("exit", terminate);
  const timerId = setTimeout(terminate, TIMEOUT_MS);
  const [line] = await Promise.race([
    once(createInterface(child.stdout), "line"),
    exit.then(([code]) =>
      Promise.reject(new Error(`${command} exited with code ${code} before it was ready:\n${log}`)),
    ),
  ]).finally(() => clearTimeout(timerId));
  return {
    description: JSON.parse(line),
    pid: child.pid as number,
    sendSignal: (signal) => child.kill(signal),
    async stop() {
      terminate();
      await exit;
    },
  };
}

/** Polls `getValue` until it returns a truthy value, and returns that value. */
export async function waitUntil<T>(
  description: string,
  getValue: () => T | Promise<T>,
  intervalMs = 100,
): Promise<NonNullable<T>> {
  const deadline = performance.now() + TIMEOUT_MS;
  for (;;) {
    const value = await getValue();
    if (value) return value;
    if (performance.now() > deadline) throw new Error(`timeout of ${TIMEOUT_MS} ms while waiting until ${description}`);
    await sleep(intervalMs);
  }
}
