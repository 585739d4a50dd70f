// The removals that a console finds on disk at its start.

import assert from "node:assert/strict";
import { test } from "node:test";

import { createApiClient } from "./api-client.js";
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

test(
  "an operation that needs confirmation follows the commands that confirm and lift it",
  { timeout: 3 * TIMEOUT_MS },
  async () => {
    const config = cluster.addOperator("cy", "site-operator", "north");
    const callApi = await createApiClient(await cluster.startConsole(config));
    const request = { selector: { ids: ["north-0003"] }, change: { action: "revoke" } };
    let preview;
    do preview = (await callApi("/operations", request)).result;
    while (!preview.is_verified);
    const submitPreview = () => callApi(`/operations/${preview.id}/submit`, { reason: "suspect" });
    const waitForState = async (state) => {
      while ((await callApi(`/operations/${preview.id}`)).result.state !== state)
        await page.waitForTimeout(100);
    };
    cluster.runCommand("robot", "admit", "north-0003", "--to-zone=zone-0", "--timeout=60", "--yes");
    cluster.signalNodes(cluster.replicas, "SIGKILL");
    assert.ok([503, 504].includes((await submitPreview()).status));
    cluster.startNodes(cluster.replicas);
    await waitForState("needs_confirmation");
    assert.equal((await submitPreview()).status, 409);

    cluster.runCommand("decision", "resend", "--yes", "--timeout=60", "--config", config);
    await waitForState("effective");
    cluster.runCommand("robot", "reinstate", "north-0003", "--reason=found", "--timeout=60", "--yes");
    const { status, result } = await submitPreview();
    assert.deepEqual([status, result.report.not_applied[0].cause], [409, "undone"]);
  },
);
