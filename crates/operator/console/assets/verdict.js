// The state of a site in plain words.

/** @import { Schemas } from "./api.js" */
import { createElement, formatCount } from "./dom.js";

/**
 * Names every finding, in the tone of the most severe one.
 * @param {Schemas["Site"]} site
 * @param {boolean} isKeyRefused
 */
export function createVerdict(site, isKeyRefused) {
  const findings = isKeyRefused
    ? [["unknown", "Unknown: this console's key is refused"]]
    : listFindings(site);
  return createElement(
    "strong",
    { className: `verdict ${findings[0][0]}` },
    findings.map(([, text]) => text).join("; "),
  );
}

/**
 * @param {Schemas["Site"]} site
 * @returns {string[][]} Pairs of tone and text, most severe first.
 */
function listFindings({ modes, gateways, active_count: activeCount, revoked_count: revokedCount }) {
  if (activeCount + revokedCount === 0) return [["neutral", "No robots"]];
  if (gateways.every((gateway) => !gateway.has_reports)) return [["error", "Unknown: no gateway answers"]];
  if (gateways.every((gateway) => gateway.site_version === null))
    return [["error", "Robots slow down: no fresh leases"]];
  const counts = /** @type {const} */ ([
    // Revoked robots are expected to be slowed.
    [modes.conservative > revokedCount ? "error" : "warning", modes.conservative, "slowed"],
    ["warning", modes.silent, "silent"],
    ["warning", modes.not_enforcing, "not enforcing"],
    ["unknown", modes.unknown, "at an unknown speed"],
  ]);
  const findings = counts
    .filter(([, count]) => count > 0)
    .map(([tone, count, text]) => [tone, `${formatCount(count, "robot")} ${text}`]);
  return findings.length > 0 ? findings : [["success", "All robots at full speed"]];
}
