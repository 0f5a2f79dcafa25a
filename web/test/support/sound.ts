/** A sound server of the test's own. */

import { type ChildProcess, spawn } from "node:child_process";
import { existsSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { Scope } from "./cluster";
import { waitUntil } from "./process";

export interface SoundServer {
  /** The variables that lead a client to the server. */
  environment: Record<string, string>;
  sendSignal(signal: NodeJS.Signals): void;
  /** Starts the server again, after a signal has ended it. */
  restart(): Promise<void>;
}

/** Starts PulseAudio with one sink, whose monitor is the microphone. */
export async function startSoundServer(scope: Scope): Promise<SoundServer> {
  const directory = mkdtempSync(join(tmpdir(), "classroom-sound-"));
  const socketPath = join(directory, "socket");
  const modules = [
    "module-null-sink sink_name=room rate=48000 norewinds=1",
    // Chromium does not list a monitor as a microphone.
    "module-remap-source master=room.monitor source_name=microphone",
    `module-native-protocol-unix socket=${socketPath} auth-anonymous=1`,
  ];
  const environment = { HOME: directory, XDG_RUNTIME_DIR: directory };
  const args = ["-n", "--exit-idle-time=-1", "--use-pid-file=no", ...modules.map((module) => `--load=${module}`)];
  let server: ChildProcess;
  const restart = async () => {
    rmSync(socketPath, { force: true });
    server = spawn("pulseaudio", args, { env: { PATH: process.env.PATH, ...environment }, stdio: "ignore" });
    await waitUntil("the sound server listens", () => existsSync(socketPath));
  };
  scope.after(() => {
    server.kill("SIGKILL");
    rmSync(directory, { recursive: true, maxRetries: 3 });
  });
  await restart();
  return { environment: { PULSE_SERVER: `unix:${socketPath}` }, sendSignal: (signal) => server.kill(signal), restart };
}
