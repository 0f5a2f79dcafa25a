/** A stored page requests a student's ticket while it shows the lobby. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture, type Person } from "./support/person";
import { waitUntil } from "./support/process";

declare global {
  var wallClockMs: number;
}

/** The test sets the wall clock, so that a slow machine does not outdate a ticket. */
const CLOCK_SCRIPT = "globalThis.wallClockMs = Date.now(); Date.now = () => wallClockMs;";

function countJoins({ front }: Person): number {
  return front.paths.filter((path) => path === "/v1/join").length;
}

async function reloadLobby(person: Person): Promise<void> {
  person.front.paths.length = 0;
  await Promise.all([person.page.waitForResponse("**/v1/join"), person.page.reload()]);
}

test("a returning student's ticket", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t, []);
  const student = await fixture.openLobby("student", "student", { isUnobserved: true });
  const { page } = student;
  await waitUntil("the page is stored", () => page.evaluate(() => navigator.serviceWorker.controller !== null));
  assert.equal(countJoins(student), 0);
  await page.addInitScript(CLOCK_SCRIPT);

  await t.test("is requested before the tap, and only once", async () => {
    await reloadLobby(student);
    await student.joinClass();
    assert.equal(countJoins(student), 1);
  });

  await t.test("is requested again after 5 s, and so replaces a session that began in the meantime", async () => {
    await reloadLobby(student);
    const otherDevice = await fixture.enterClass("student", "student", { isUnobserved: true });
    await page.evaluate(() => (wallClockMs += 5000));
    await student.joinClass();
    assert.equal(countJoins(student), 2);
    await otherDevice.waitUntilCount("#phase", 0);
  });

  await t.test("is requested again after a refusal", async () => {
    await page.route("**/v1/join", (route) => route.fulfill({ status: 503 }), { times: 1 });
    await reloadLobby(student);
    await student.joinClass();
  });
  assert.deepEqual(fixture.errors, []);
});
