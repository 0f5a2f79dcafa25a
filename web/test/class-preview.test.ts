/** A returning student's lobby appears before the class's description. */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Route } from "playwright-core";
import { browserTestOptions } from "./support/browser";
import { Fixture, type Person } from "./support/person";
import { waitUntil } from "./support/process";

declare const dialCount: number;

const COUNTING_SCRIPT = `{
  globalThis.dialCount = 0;
  const { setRemoteDescription } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.setRemoteDescription = function (description) {
    dialCount++;
    return setRemoteDescription.call(this, description);
  };
}`;

/** Reloads the page, and resolves with the function that lets the class's description through. */
async function reloadWithoutDescription({ page }: Person): Promise<() => Promise<void>> {
  const routes: Route[] = [];
  await page.route("**/v1/classes/*", (route) => routes.push(route));
  await page.reload();
  const route = (await waitUntil("the description is requested", () => routes[0])) as Route;
  return () => route.continue();
}

test("the preview of a lobby", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.createClass("daily", { title: "Monday", is_recorded: true });
  // The gateway caches a description.
  const waitUntilDescribed = (field: string, expected: string) =>
    waitUntil(`the ${field} is ${expected}`, async () => {
      const reply = await fixture.cluster.requestAsAdmin("GET", "/v1/classes/daily");
      return (await reply.json())[field] === expected;
    });
  const endClass = async () => {
    await fixture.cluster.requestAsAdmin("DELETE", "/v1/classes/daily");
    await waitUntilDescribed("state", "ended");
  };
  const student = await fixture.openLobby("student", "student", { isUnobserved: true });
  const { page } = student;
  await student.waitUntilText("h1", "Monday");
  await page.addInitScript(COUNTING_SCRIPT);
  // The request for the description would time out on a slow machine.
  await page.addInitScript("AbortController.prototype.abort = () => {};");

  await t.test("has the last title and notice, until the description replaces them", async () => {
    await endClass();
    await fixture.createClass("daily", { title: "Tuesday" });
    await waitUntilDescribed("title", "Tuesday");
    const passDescription = await reloadWithoutDescription(student);
    await student.waitUntilText("h1", "Monday");
    await student.waitUntilCount("#recorded", 1);
    await passDescription();
    await student.waitUntilText("h1", "Tuesday");
    await student.waitUntilCount("#recorded", 0);
  });

  await t.test("requests the ticket at a tap, and connects only after the description", async () => {
    const passDescription = await reloadWithoutDescription(student);
    await Promise.all([page.waitForResponse("**/v1/join"), student.click("#join")]);
    await page.waitForTimeout(500);
    assert.equal(await page.evaluate(() => dialCount), 0);
    await passDescription();
    await student.waitUntilText(".room h1", "Tuesday");
    assert.ok((await page.evaluate(() => dialCount)) > 0);
  });

  await t.test("yields to the end of the class also after a tap, and is then removed", async () => {
    await endClass();
    const passDescription = await reloadWithoutDescription(student);
    await Promise.all([page.waitForResponse("**/v1/join"), student.click("#join")]);
    await passDescription();
    await student.waitUntilText("h1", "The class has ended");
    assert.deepEqual(await page.evaluate(() => [dialCount, localStorage.getItem("classroom/preview")]), [0, null]);
  });
  assert.deepEqual(fixture.errors, []);
});
