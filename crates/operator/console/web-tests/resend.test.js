// The removals that a console finds on disk at its start.

import assert from "node:assert/strict";
import { test } from "node:test";

import { cluster, page, TIMEOUT_MS, waitForText } from "./fixture.js";

test(
  "a console sends a kept revocation unless its robot was reinstated since",
  { timeout: 3 * TIMEOUT_MS },
  async () => {
    const config = cluster.addOperator("bo", "site-operator", "north");
    const options = ["--reason", "suspect", "--yes"];
    cluster.signalNodes(cluster.replicas, "SIGSTOP");
    for (const id of ["north-0001", "north-0002"]) {
      assert.throws(
        () => cluster.runCommand("robot", "revoke", id, ...options, "--timeout=1", "--config", config),
        { status: 5 },
      );
    }
    cluster.signalNodes(cluster.replicas, "SIGCONT");
    for (const action of ["revoke", "reinstate"]) {
      cluster.runCommand("robot", action, "north-0001", ...options, "--timeout=60");
    }

    await page.goto((await cluster.startConsole(config)).url);
    await waitForText(/cannot be sent: .* applied `reinstate` to north-0001/);
    while (cluster.runCommand("decision", "pending", "--config", config).length > 1)
      await page.waitForTimeout(100);
    const revokedIds = cluster.runCommand("robot", "list", "--status", "revoked").map(({ id }) => id);
    assert.deepEqual(revokedIds, ["north-0002"]);
  },
);
