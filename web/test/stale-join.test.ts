/** A join through a gateway whose cache still has the previous class of that name. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { expectFailure } from "./support/known-bug";
import { Fixture } from "./support/person";

test("a page records no link for a class that ended before the join", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.createClass("physics");
  const previous = await fixture.openLobby("teacher", "previous", { isUnobserved: true });
  const [staleReply] = await Promise.all([previous.page.waitForResponse("**/v1/join"), previous.joinClass()]);
  const json = await staleReply.json();
  await previous.close();
  await fixture.cluster.requestAsAdmin("DELETE", "/v1/classes/physics");
  await fixture.createClass("physics");

  const teacher = await fixture.openLobby("teacher", "teacher", { isUnobserved: true });
  await teacher.page.route("**/v1/join", (route) => route.fulfill({ json }));
  await Promise.all([teacher.page.waitForResponse(/\/joined\?id=/), teacher.click("#join")]);
  const headers = { Authorization: `Bearer ${teacher.page.url().split("#token=")[1]}` };
  const reply = await fetch(`${fixture.cluster.gateway_url}/v1/classes/physics/joined`, { headers });
  assert.equal(reply.status, 200);
  const joinedIds: number[] = await reply.json();
  await expectFailure("K37", () => assert.ok(!joinedIds.includes(json.class.id), "the link has the ended class"));
});
