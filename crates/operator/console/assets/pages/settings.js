// A site's policy and limited time, and the operators' limits.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
import { callApi } from "../api.js";
import { addCell, createCellColumn } from "../cells.js";
import {
  createAlert,
  createButtonLink,
  createElement,
  createLink,
  createNote,
  createRow,
  createSection,
  createTable,
  createTime,
} from "../dom.js";
import {
  createEndField,
  createField,
  createForm,
  createNameInput,
  createSelect,
  showConfirmation,
} from "../form.js";

/** @type {(site: string, cell?: string) => Promise<HTMLElement[]>} */
export async function loadLimitedTime(site, cell) {
  /** @type {Schemas["LimitedTime"]} */
  const time = await callApi(addCell(`/sites/${encodeURIComponent(site)}/limited-time`, cell));
  /** @type {(subject: string, mode: Schemas["ModeTime"]) => HTMLElement[]} */
  const describeMode = (subject, { measured_s: measuredS, limited_s: limitedS, causes }) =>
    measuredS > 0
      ? [
          createElement(
            "p",
            {},
            `${subject} ${((100 * limitedS) / measuredS).toFixed(2)}% of ${Math.round(measuredS).toLocaleString()} robot-seconds.`,
          ),
          createTable(
            causes,
            {
              Cause: (cause) => cause.reason.replaceAll("_", " "),
              "In zone": (cause) => cause.zone,
              Seconds: (cause) => cause.limited_s.toFixed(1),
              Share: (cause) => `${cause.percent.toFixed(2)}%`,
            },
            "No robot had a cause.",
          ),
        ]
      : [];
  return [
    createSection(
      "Limited time",
      ...describeMode("Enforcing robots were limited for", time.enforcing),
      ...describeMode("Observe-only robots would have been limited for", time.observe_only),
      createNote(
        `Each gateway counts from its start.${time.warnings.length > 0 ? " The part of one is missing." : ""}`,
      ),
      createRow(createButtonLink(addCell(`policy/${encodeURIComponent(site)}`, cell), "Policy…")),
    ),
  ];
}

/** @type {PageFactory} */
export const createPolicyPage = ({ key: site, parameters: { cell } }) => ({
  title: `Policy of site ${site}`,
  async loadControls() {
    const path = addCell(`/sites/${encodeURIComponent(site)}/policy`, cell);
    /** @type {Schemas["Policy"]} */
    const policy = await callApi(path);
    const fields = [
      createNumberField("Conservative speed in m/s", "conservative_speed_m_s", policy.conservative_speed_m_s),
      createNumberField("Separation in m", "separation_m", policy.separation_m),
      createNumberField("Pose period in ms", "pose_period_ms", policy.pose_period_ms),
      createField(
        "Observe-only mode",
        createSelect(
          "enforce",
          [
            ["", "As in each robot's file"],
            ["true", "Ended"],
          ],
          policy.enforce ? "true" : "",
        ),
      ),
    ];
    const form = createChangeForm(path, fields, `Change the policy of every robot in ${site}?`, (values) => ({
      configuration_version: policy.configuration_version,
      conservative_speed_m_s: parseNumber(values.conservative_speed_m_s),
      separation_m: parseNumber(values.separation_m),
      pose_period_ms: parseNumber(values.pose_period_ms),
      enforce: Boolean(values.enforce),
    }));
    const note =
      "An empty field is the robots' default. A robot applies each value within the bounds of its own file, and never returns to observe-only mode.";
    return createElement("section", {}, form, createNote(note));
  },
});

/** @type {PageFactory} */
export const createOperatorListPage = () => ({
  title: "Operators",
  refreshIntervalMs: 10_000,
  async loadContent() {
    /** @type {Schemas["OperatorEntry"][]} */
    const operators = await callApi("/operators");
    const table = createTable(
      operators,
      {
        Operator: ({ name, cell }) =>
          createLink(addCell(`operators/${encodeURIComponent(name)}`, cell), name),
        ...createCellColumn(operators),
        Role: (operator) => operator.role,
        Until: ({ until }) => (until ? createTime(until) : null),
        "Robots in this hour": ({
          robots_per_hour: limit,
          used_count: usedCount,
          refused_count: refusedCount,
        }) => limit && `${usedCount} of ${limit}${refusedCount > 0 ? `, ${refusedCount} refused` : ""}`,
        Reads: ({ read_sites: sites }) => (sites ? sites.join(", ") || "no site" : "all sites"),
      },
      "There is no operator.",
    );
    return [createElement("section", {}, table)];
  },
});

/** @type {PageFactory} */
export const createOperatorPage = ({ key: name, parameters: { cell } }) => ({
  title: `Limits of operator ${name}`,
  async loadControls() {
    /** @type {Schemas["OperatorEntry"][]} */
    const operators = await callApi(addCell("/operators", cell));
    const operator = operators.find((other) => other.name === name);
    if (!operator) throw new Error("No operator has this name.");
    const fields = [
      createEndField("Until", "until", { until: operator.until ?? "" }),
      createNumberField("Robots per hour", "robots_per_hour", operator.robots_per_hour),
      createField(
        "Reads",
        createSelect(
          "scope",
          [
            ["", "All sites"],
            ["listed", "Only the listed sites"],
          ],
          operator.read_sites ? "listed" : "",
        ),
      ),
      createField(
        "Sites, separated by commas",
        createNameInput("sites", { sites: operator.read_sites?.join(", ") ?? "" }),
      ),
    ];
    const path = addCell(`/operators/${encodeURIComponent(name)}/limits`, cell);
    const form = createChangeForm(path, fields, `Replace the limits of ${name}?`, (values) => ({
      configuration_version: operator.configuration_version,
      until: values.until || null,
      robots_per_hour: parseNumber(values.robots_per_hour),
      read_sites: values.scope
        ? values.sites
            .split(",")
            .map((site) => site.trim())
            .filter(Boolean)
        : null,
    }));
    return createElement("section", {}, form, createNote("An empty field is no limit."));
  },
});

/** @type {(label: string, name: string, value: number | null) => HTMLElement} */
const createNumberField = (label, name, value) =>
  createField(
    label,
    createElement("input", { name, type: "number", step: "any", min: 0, value: value ?? "" }),
  );

/** @param {string} text */
const parseNumber = (text) => (text ? Number(text) : null);

/**
 * Creates the form of a configuration change, which its result replaces.
 * @param {string} path
 * @param {HTMLElement[]} fields
 * @param {string} question
 * @param {(values: Record<string, string>) => object} createRequest
 */
function createChangeForm(path, fields, question, createRequest) {
  const container = createElement("div", { role: "status" });
  const allFields = [...fields, createField("Reason", createElement("input", { name: "reason" }))];
  const form = createForm(allFields, createElement("button", {}, "Change…"), (values) =>
    showConfirmation(question, "Sign", async () => {
      /** @type {Schemas["ConfigurationResult"]} */
      const { proposal_file: proposal } = await callApi(path, {
        ...createRequest(values),
        reason: values.reason,
      });
      container.replaceChildren(
        proposal ? createProposalOffer(proposal) : createAlert("success", "The change is acknowledged."),
      );
    }),
  );
  container.append(form);
  return container;
}

/** @param {string} proposal */
const createProposalOffer = (proposal) =>
  createAlert(
    "warning",
    "Nothing has changed yet, because further administrators must approve. ",
    createElement(
      "a",
      {
        href: `data:application/octet-stream,${proposal.replace(/../g, "%$&")}`,
        download: "change.proposal",
      },
      "Download the proposal",
    ),
    " for ",
    createElement("code", {}, "qlease decision approve"),
  );
