/** Gateways that serve HTTPS under host names, and pages that are loaded from them. */

import { execFileSync } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import type { Browser } from "playwright-core";
import type { ProbeOptions } from "../probe/inject";
import { TAP_URL } from "../probe/tap-url";
import { bundleScript, type Front } from "./front";
import { DESKTOP, Person } from "./person";
import { TIMEOUT_MS } from "./process";

/** No resolver knows this domain (RFC 6761). */
export const DOMAIN = "class.test";

/** Writes a certificate for the subdomains of DOMAIN. Returns its paths, and the Chromium flag that trusts it and no other. */
export function createCertificate(directory: string): { certificatePath: string; keyPath: string; trustFlag: string } {
  const [certificatePath, keyPath] = [join(directory, "https.crt"), join(directory, "https.key")];
  const keyArgs = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:prime256v1", "-nodes", "-keyout", keyPath];
  const nameArgs = ["-subj", `/CN=${DOMAIN}`, "-addext", `subjectAltName=DNS:*.${DOMAIN}`];
  execFileSync("openssl", ["req", "-x509", ...keyArgs, ...nameArgs, "-out", certificatePath], { stdio: "ignore" });
  const publicKey = new X509Certificate(readFileSync(certificatePath)).publicKey.export({
    type: "spki",
    format: "der",
  });
  const digest = createHash("sha256").update(publicKey).digest("base64");
  return { certificatePath, keyPath, trustFlag: `--ignore-certificate-errors-spki-list=${digest}` };
}

/** Opens the lobby at `url`, without a front. The probe's worklet therefore comes from a data URL. */
export async function openLobbyAt(browser: Browser, url: string, options: ProbeOptions = {}): Promise<Person> {
  const context = await browser.newContext({ viewport: DESKTOP, bypassCSP: true });
  context.setDefaultTimeout(TIMEOUT_MS);
  const dataUrl = `data:text/javascript,${encodeURIComponent(bundleScript("test/probe/tap.ts"))}`;
  await context.addInitScript(
    ({ tapUrl, dataUrl }) => {
      const { addModule } = Worklet.prototype;
      Worklet.prototype.addModule = function (url) {
        return addModule.call(this, url === tapUrl ? dataUrl : url);
      };
    },
    { tapUrl: TAP_URL, dataUrl },
  );
  const probeScript = bundleScript("test/probe/inject.ts");
  await context.addInitScript(`const probeOptions = ${JSON.stringify(options)};\n${probeScript}`);
  const page = await context.newPage();
  await page.goto(url);
  return new Person(page, {} as Front, "the person");
}
