import assert from "node:assert/strict";
import { test } from "node:test";
import { fetchAuthorized } from "../src/lib/authorization";

test("a read is repeated after status 429, and a change is not", async (t) => {
  const statuses = [429, 200, 429];
  t.mock.method(
    globalThis,
    "fetch",
    async () => new Response('{"code": "rate_limited"}', { status: statuses.shift() ?? 200 }),
  );
  const url = new URL("http://127.0.0.1/v1/classes/physics/notes.pdf");
  assert.equal((await fetchAuthorized(url, { token: "a" }, {})).status, 200);
  await assert.rejects(fetchAuthorized(url, { token: "a" }, { method: "PUT" }));
});
