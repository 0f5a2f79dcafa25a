/** A page that gets no notice of the ticket key's replacement. */

import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { binary } from "./support/cluster";
import { Fixture } from "./support/person";

test("a page that no node serves learns of the key's replacement from a gateway", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const { cluster } = fixture;
  const teacher = await fixture.enterClass("teacher", "teacher");
  for (const step of ["add", "use", "retire"])
    execFileSync(binary, ["key", step, "ticket", "--config", cluster.config]);
  cluster.signalNodes("gateway", "SIGHUP");
  for (const role of ["core", "relay"]) cluster.signalNodes(role, "SIGSTOP");
  try {
    await teacher.page.getByText("The servers' keys were changed").waitFor({ timeout: 30_000 });
  } finally {
    for (const role of ["core", "relay"]) cluster.signalNodes(role, "SIGCONT");
  }
});
