# One console for all cells

## Problem

The console had one client, one poll and one copy of the registry. With up to 64 cells, some cell is often cut off, and its timeouts of 2 to 10 s
must not reach the pages of the others. No response may report a success that such a cell could contradict.

## Design

Each cell has its own polls and copy (`cell.rs`), and a single cluster is one cell without a name. Changes use the client's
[`Fleet`](cell-commands.md).

| Question | Rejected | Chosen |
|---|---|---|
| Search | A quorum read in each cell: 448 requests, and the slowest cell's timeout | The copies, which already existed for counting. Each response dates them. A single cluster keeps its quorum read, because its API promises one. |
| A partial audit log or token list | A header that names the missing cells. The responses are arrays, and a script that ignores the header reads a part as the whole. | 503, unless `?cell=` excludes the cell. The pages do that, and name it. |
| Paging the audit log | One time as the cursor. Decisions' times are not in order within a cell. | A sequence for each cell that has appeared |
| An event's ID | One stream for each cell: a browser has six connections. | `SEQUENCE-CLUSTER` for each cell. That is unchanged for one cluster, and 2.5 kB for 64 cells. |
| `health` in the overview | All 448 replicas in each response | The weakest cell, so that an existing check of `has_quorum` stays right, and a summary of each |
| Resending | One attempt for all cells. The next starts when the slowest ends, which can take 70 s on a slow link. | One loop for each cell |
| A shared console's role | Waiting for every cell at the start | One cell suffices. The console itself refuses to add trust while any role is unknown or privileged. |
| Approval during a cut | Letting `?cell=` skip the other cells, as `--cell` does. Every link to a token has it. | A separate `skip_unreachable_cells` |
| Duplicates | Retired IDs and keys too, as `doctor` reports them. No action in the console would end that alert. | Active or revoked ones, from the copies, after each change |

## Found on the way

- The burst of 500 revocations had 296 unknown outcomes: [the preview's timeout](bugs/revocation-keeps-preview-timeout.md). I first blamed the machine's load.
- A responder's revocation ended as rejected when [another cell returned](bugs/returning-cell-refuses-foreign-revocation.md).
- By reading: 65 revocations while 63 cells are cut leave 4,095 saved files. After a restart they would fill the table of operations, and every preview would get 429.
  Operations that wait for a cell no longer count.

## Measurements

`test_console_cells.py` cuts two of three cells. The revocation and an operator's removal had both arrived 2.0 s after the first reconnection, and 2.0 s
after the second, which followed a restart of the console. Those times include the commands that check them.

With 64 cells, a search takes 3 to 10 ms, and the console has 144 MiB and 900 sockets ([method](../docs/performance/operator.md#cells)). That run has no gateways, so it
omits the robots' reports, which the console polls for every site. The search by quorum reads was not built for the console, so it has no figure here.

## Limits

- A cell whose trust bundle is missing at the start stays unusable until a restart.
- It only reports another key's move that was interrupted before its `Depart`, because [that step needs consent](bugs/resend-finishes-foreign-move.md).
