// The forms that archive and prune an audit log.

/** @import { Schemas } from "./api.js" */
import { downloadFile, formatQuery, saveFile, uploadFile } from "./api.js";
import { createAlert, createElement, createNote, formatCount } from "./dom.js";
import { createField, createForm, createSelect, showConfirmation } from "./form.js";

/**
 * Returns nothing unless the key is an administrator's.
 * @param {Schemas["Overview"]} overview
 */
export function createPruningForms({ cells }) {
  const names = cells
    .filter((cell) => cell.role === "administrator" && cell.can_add_trust)
    .map((cell) => cell.name ?? "");
  if (names.length === 0) return "";
  const cellSelect = createSelect(
    "archive_cell",
    names.map((name) => [name, name]),
  );
  const downloadArchive = () => {
    const fileName = [cellSelect.value || "qlease", new Date().toISOString().replace(/[-:]|\.\d+/g, "")].join(
      "-",
    );
    return downloadFile(`/audit/archive?${formatQuery({ cell: cellSelect.value })}`, `${fileName}.archive`);
  };
  const fileInput = createElement("input", { type: "file", required: true });
  const result = createElement("div", { role: "status" });
  const pruneLog = async () => {
    /** @type {Schemas["Pruning"]} */
    const pruning = await uploadFile(
      `/audit/prune?${formatQuery({ cell: cellSelect.value })}`,
      fileInput.files?.[0] ?? new Blob(),
    );
    const decisions = formatCount(pruning.decision_count, "decision");
    if (pruning.proposal_file === null) return result.replaceChildren(createNote(`Pruned ${decisions}.`));
    const bytes = Uint8Array.from(pruning.proposal_file.match(/../g) ?? [], (pair) => parseInt(pair, 16));
    saveFile(new Blob([bytes]), "pruning.proposal");
    const text = `Nothing is pruned yet. To drop ${decisions}, other administrators run \`qlease decision approve pruning.proposal\`.`;
    result.replaceChildren(createAlert("warning", text));
  };
  const question = "The replicas will have no copy of these decisions. Is the archive stored permanently?";
  return createElement(
    "details",
    { className: "stack" },
    createElement("summary", {}, "Free the replicas' disks"),
    createForm(
      names[0] ? [createField("Log of", cellSelect)] : [],
      createElement("button", { className: "secondary" }, "Download archive"),
      downloadArchive,
    ),
    createForm([createField("Stored archive", fileInput)], createElement("button", {}, "Prune…"), () =>
      showConfirmation(question, "Prune the log", pruneLog),
    ),
    result,
  );
}
