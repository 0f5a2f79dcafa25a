/** The page's part in a rollback. test/system/rollback_test.go shows that a restore causes the dismissal. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";

test("pages follow a rollback", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);

  await t.test("a teacher's saved stamping state names the log epoch", async () => {
    const teacher = await fixture.openLobby("teacher", "teacher");
    await teacher.page.route("**/v1/join", async (route) => {
      const json = await (await route.fetch()).json();
      json.class.log_epoch = 0xf0000007;
      await route.fulfill({ json });
    });
    await teacher.joinClass();
    const readSavedState = () =>
      teacher.page.evaluate(async () => {
        const directory = await navigator.storage.getDirectory();
        const handle = await directory.getFileHandle((await directory.keys().next()).value as string);
        return [...new Uint8Array(await (await handle.getFile()).arrayBuffer())];
      });
    let state: number[] = [];
    await waitUntil("the state is saved", async () => {
      // A read fails if the worker writes meanwhile.
      state = await readSavedState().catch(() => []);
      return state.length > 0;
    });
    assert.equal(Buffer.from(state).readUint32BE(4), 0xf0000007);
  });

  await t.test("a dismissed student repeats the join until a gateway answers", async () => {
    const student = await fixture.enterClass("student", "zuhra");
    let joinCount = 0;
    await student.page.route("**/v1/join", (route) => (++joinCount === 1 ? route.abort() : route.continue()));
    const worker = student.page.workers().find((candidate) => candidate.url().includes("worker"));
    const request = student.page.waitForRequest("**/v1/join");
    await worker?.evaluate('postMessage([{ type: "ended", reason: "rolledBack" }])');
    assert.match((await request).postDataJSON().rejoin_ticket, /^[\w+/]{64,}$/);
    assert.match((await request).postDataJSON().rejoin_proof, /^[0-9a-f]{16}$/);
    await waitUntil("the second join request", () => joinCount > 1);
    await student.waitUntilText("#phase", "Live");
  });
});
