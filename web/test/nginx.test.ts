/** The example configuration for recordings, in front of a mock gateway. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { startNginx } from "./support/replay";

test("nginx answers with the file or an error, whatever the checks do", browserTestOptions, async (t) => {
  const directory = mkdtempSync(join(tmpdir(), "nginx-"));
  const checkedUrls: string[] = [];
  let failureCount = 0;
  const gateway = createServer(({ url = "" }, response) => {
    if (url.includes("/access")) checkedUrls.push(url);
    response.statusCode = failureCount-- > 0 ? 503 : 200;
    response.end(url.includes("/files/") && response.statusCode === 200 ? "file" : "{}");
  }).listen(0, "127.0.0.1");
  await once(gateway, "listening");
  const gateway_url = `http://127.0.0.1:${(gateway.address() as AddressInfo).port}`;
  const origin = await startNginx(t, { directory, gateway_url });
  t.after(() => {
    gateway.close();
    rmSync(directory, { recursive: true, force: true });
  });

  for (const name of ["physics", "Physics 12", "فیزیک", "a+b"]) {
    const path = `/v1/classes/${encodeURIComponent(name)}/recording`;
    for (const count of [0, 1, 2]) {
      [failureCount, checkedUrls.length] = [count, 0];
      const response = await fetch(`${origin}${path}/files/0-5-main?id=7`);
      assert.deepEqual([response.status, await response.text()], count < 2 ? [200, "file"] : [503, "{}"]);
      assert.deepEqual(checkedUrls, [`${path}/access?id=7`]);
    }
  }
});
