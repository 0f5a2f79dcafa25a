/** What a student sees while the relays are full. internal/harness/classtest tests when a client reports that state. */

import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";

/** Replaces the class state in the worker's reports, before the session reads them. */
const FULL_RELAY_SCRIPT = `globalThis.Worker = class extends Worker {
  constructor(...parameters) {
    super(...parameters);
    this.addEventListener("message", ({ data }) => {
      for (const event of Array.isArray(data) ? data : []) if (event.type === "lifecycle") event.state = "full";
    });
  }
}`;

test("a student who waits for a relay is told so", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.createClass("physics");
  const student = await fixture.openLobby("student", "student", { isUnobserved: true });
  await student.page.addInitScript(FULL_RELAY_SCRIPT);
  await student.page.reload();
  await student.submitJoin();
  await student.waitUntilText("#phase", "In line");
  await student.page.getByText("The servers are full. You are in line").waitFor();
});
