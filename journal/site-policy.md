# Where a site's policy and map are authenticated

Matching detections needs a separation and zone polygons that a gateway cannot choose.

| Option | Outcome |
|---|---|
| A reserved leaf of the grant tree (the first design) | Each robot needs a second Merkle proof after every change of the site. A gateway can withhold it, and a robot cannot tell that from a site without a policy, so a policy could never tighten a default. |
| A grant with a reserved ID | No new wire format, but the same withholding, and every count of grants needs an exception. |
| Three signatures, as for zone names | It never expires, so an old map would stay valid. |
| **A field of the site's header** | Chosen |

Whoever has a lease has the policy, feeds carry it without a change, and an old map ends with the last lease that names its hash. A
header without a policy keeps its stored encoding and hash, because the policy starts with a tag value that no removal set uses. On the
radio it costs one byte for each header, and at most 42 more once in each update of a site that has one.

Both are configuration changes, so they need the approval threshold and reuse its proposals. The command reads the configuration's version
before the current values, so two concurrent edits cannot undo each other.

## The end of a pilot

`is_enforced` only ends observe-only mode, because a policy that could start it would let the approvers switch off a site's protection. An agent that has
seen it writes a file. Otherwise `--enforce=false`, or a restart while a gateway withholds every lease, would start the mode again.
