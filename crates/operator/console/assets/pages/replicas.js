// The replica page.

/** @import { PageFactory } from "../app.js" */
import { getOverview } from "../api.js";
import { isHealthUnknown } from "../banners.js";
import {
  createAlert,
  createBadge,
  createNote,
  createSection,
  createStatistics,
  createTable,
} from "../dom.js";

/** @type {PageFactory} */
export const createReplicaListPage = () => ({
  title: "Replicas",
  async loadContent() {
    const { health, disks } = await getOverview();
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
        Ready: isHealthUnknown(health) ? "unknown" : `${health.ready_count} of ${health.replicas.length}`,
        "More failures tolerable": isHealthUnknown(health) ? "unknown" : health.tolerable_failure_count,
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

/** @param {number | null} value */
const formatMilliseconds = (value) => (value === null ? null : `${value.toFixed(1)} ms`);
