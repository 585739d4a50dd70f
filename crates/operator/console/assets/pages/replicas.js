// The list of cells, and the replicas of one.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
import { getOverview } from "../api.js";
import { createCellLink } from "../cells.js";
import {
  createAlert,
  createBadge,
  createNote,
  createSection,
  createStatistics,
  createTable,
  createTime,
} from "../dom.js";

/** @type {PageFactory} */
export const createReplicaListPage = ({ parameters }) => ({
  title: parameters.cell ? `Replicas of cell ${parameters.cell}` : "Replicas",
  async loadContent() {
    const { cells, health, disks } = await getOverview(parameters.cell);
    if (cells.length > 1) return [createSection("Cells", createCellTable(cells))];
    const replicaTable = createTable(
      health.replicas,
      {
        Replica: (replica) => replica.id,
        Address: (replica) => replica.address,
        State: (replica) => createBadge(replica.state),
        Height: (replica) => replica.status?.height ?? null,
        Lag: (replica) => replica.lag,
        "Clock offset": (replica) => formatMilliseconds(replica.clock_offset_ms),
        "Round trip": (replica) => formatMilliseconds(replica.round_trip_ms),
        Disk: (replica) => disks.find((disk) => disk.replica_id === replica.id)?.description ?? null,
        "Accused by": (replica) => replica.accused_by.join(", ") || null,
      },
      "",
    );
    const evidence = health.replicas.flatMap(
      ({ id, status }) => status?.evidence.map((item) => ({ ...item, reporter: id })) ?? [],
    );
    const evidenceTable = createTable(
      evidence,
      {
        Accused: (item) => `Replica ${item.replica_id}`,
        "Reported by": (item) => `Replica ${item.reporter}`,
        Kind: (item) => item.kind,
        Count: (item) => item.count,
        Detail: (item) => item.detail,
      },
      health.replicas.some((replica) => replica.status)
        ? "No replica that answers reports any."
        : "Unknown: no replica gives its status.",
    );
    return [
      createStatistics({
        Ready: formatReadyCount(cells[0]),
        "More failures tolerable": formatTolerance(cells[0]),
        Height: health.height ?? "–",
        Epoch: health.epoch,
      }),
      createSection(
        "State",
        replicaTable,
        ...health.replicas.map(({ id, problem }) =>
          problem ? createAlert("error", `Replica ${id}: ${problem}`) : "",
        ),
        createNote(`Cluster ${health.cluster_id}. Clock offsets are relative to the console's machine.`),
      ),
      createSection("Evidence of misbehaviour", evidenceTable),
    ];
  },
});

/** @param {Schemas["Cell"]} cell */
export const formatReadyCount = (cell) =>
  cell.is_health_unknown ? "unknown" : `${cell.ready_count} of ${cell.replica_count}`;

/** @param {Schemas["Cell"]} cell */
export const formatTolerance = (cell) => (cell.is_health_unknown ? "unknown" : cell.tolerable_failure_count);

/** @param {Schemas["Cell"][]} cells */
export const createCellTable = (cells) =>
  createTable(
    cells,
    {
      Cell: (cell) => createCellLink(cell.name),
      State: createCellBadge,
      "Replicas ready": formatReadyCount,
      "Failures tolerable": formatTolerance,
      "Data from": ({ sites_time_ms: timeMs }) =>
        timeMs === null ? "never read" : createTime(new Date(timeMs).toISOString()),
      Role: (cell) => (cell.is_key_refused ? "none" : (cell.role ?? "unknown")),
    },
    "",
  );

/** @param {Schemas["Cell"]} cell */
function createCellBadge(cell) {
  if (cell.cluster_id === null) return createBadge("no trust bundle", "error");
  if (cell.is_key_refused) return createBadge("key refused", "error");
  if (!cell.has_quorum) return createBadge("no quorum reached", "error");
  return cell.read_error ? createBadge("out of date", "warning") : createBadge("ready");
}

/** @param {number | null} value */
const formatMilliseconds = (value) => (value === null ? null : `${value.toFixed(1)} ms`);
