/** User IDs that are long, or numbers. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { parseLink } from "../src/page/link";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";

test("a link keeps every digit of a numeric user ID", () => {
  Object.assign(globalThis, { location: { origin: "https://gateway.example" } });
  const claims = String.raw`{"name":"A \"7\" 8\\","exp":1.8e9,"sub":1541815603606036481,"class":"10b"}`;
  const { user, name, className } = parseLink(`header.${Buffer.from(claims).toString("base64url")}.signature`);
  assert.deepEqual([user, name, className], ["1541815603606036481", 'A "7" 8\\', "10b"]);
});

test("People searches for the whole text, or says that it is too long", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const teacher = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
  await fixture.enterClass("student", "zuhra-academy-2027-00417", { isUnobserved: true });
  await teacher.waitUntilText("#viewer-count", /1/);
  await teacher.click("#tab-people");
  await teacher.page.fill("#people input", "zuhra-academy-2027-00417");
  await teacher.waitUntilCount("#people-list li", 1);
  await teacher.page.fill("#people input", "zuhra-academy-2027-00982");
  await teacher.waitUntilText("#people .empty", /^No student/);
  await teacher.page.fill("#people input", "я".repeat(128));
  await teacher.waitUntilText("#people .empty", /too long/);
});
