/** Finds and launches the browser under test. */

import { once } from "node:events";
import { existsSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { delimiter, join } from "node:path";
import { type Browser, type BrowserContext, chromium, firefox } from "playwright-core";
import type { Scope } from "./cluster";
import { type SoundServer, startSoundServer } from "./sound";

export const isFirefox = process.env.CLASSROOM_BROWSER === "firefox";
const commandNames = isFirefox ? ["firefox-esr", "firefox"] : ["chromium", "chromium-browser", "google-chrome"];
const directories = (process.env.PATH ?? "").split(delimiter);
const executablePath =
  process.env.CLASSROOM_BROWSER_PATH ||
  commandNames.flatMap((name) => directories.map((directory) => join(directory, name))).find(existsSync);

const missingMessage = `none of ${commandNames.join(", ")} is on PATH: install one or set CLASSROOM_BROWSER_PATH`;

/** The options of a browser test. A missing browser skips it, except that with CI=true it fails. */
export const browserTestOptions = {
  skip: executablePath === undefined && process.env.CI !== "true" && missingMessage,
  timeout: 300_000,
};

/**
 * Launches a headless browser that resolves no host name and sends no mDNS. Autoplay needs a gesture, as for users.
 * `isAudible` gives it a sound server whose loudspeaker feeds its microphone. Firefox always gets one,
 * because its AudioContext does not run without an output device. `soundServer` replaces that server.
 */
export async function launchBrowser(
  scope: Scope,
  { isAudible = isFirefox, extraArgs = [] as string[], soundServer = undefined as SoundServer | undefined } = {},
): Promise<Browser> {
  soundServer ??= isAudible ? await startSoundServer(scope) : undefined;
  const browser = await startProcess(soundServer?.environment, extraArgs);
  scope.after(() => browser.close());
  return browser;
}

async function startProcess(
  audioEnvironment: Record<string, string> | undefined,
  extraArgs: string[],
): Promise<Browser> {
  if (executablePath === undefined) throw new Error(missingMessage);
  if (isFirefox) {
    return firefox.launch({
      channel: "moz-firefox",
      env: { ...process.env, ...audioEnvironment },
      executablePath,
      firefoxUserPrefs: {
        // Firefox gathers a loopback candidate only with both of these, and pairs no other with 127.0.0.1.
        "permissions.default.microphone": 1,
        "media.peerconnection.ice.loopback": true,
        "media.peerconnection.ice.obfuscate_host_addresses": false,
        "network.dns.disabled": true,
        // With the default, the simulated sound device loses about 1% of its time on busy CPUs, also in an idle page.
        "media.cubeb_latency_mtg_frames": 2048,
      },
    });
  }
  return chromium.launch(getChromiumOptions(extraArgs, audioEnvironment));
}

export function getChromiumOptions(extraArgs: string[], audioEnvironment?: Record<string, string>) {
  if (executablePath === undefined) throw new Error(missingMessage);
  return {
    executablePath,
    env: { ...process.env, ...audioEnvironment },
    // A hidden tab is throttled, as for users.
    ignoreDefaultArgs: [
      "--disable-background-timer-throttling",
      "--disable-backgrounding-occluded-windows",
      "--disable-renderer-backgrounding",
      ...(audioEnvironment ? ["--mute-audio"] : []),
    ],
    args: [
      ...extraArgs,
      // Without it, Chromium gathers no candidate on a machine whose only interface is loopback.
      "--allow-loopback-in-peer-connection",
      "--disable-gpu",
      "--disable-quic",
      "--disable-features=WebRtcHideLocalIpsWithMdns,MediaRouter,OptimizationHints,Translate",
      "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost",
    ],
  };
}

/** Returns a Chromium profile whose tabs can be hidden. Playwright keeps the tabs of its own profiles visible. */
export async function launchTabbedProfile(scope: Scope): Promise<BrowserContext> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  await launchBrowser(scope, { extraArgs: [`--remote-debugging-port=${port}`] });
  const connection = await chromium.connectOverCDP(`http://127.0.0.1:${port}`, { noDefaults: true });
  return connection.contexts()[0] as BrowserContext;
}
