#!/usr/bin/env bash
# Measures whole and incremental backups. `benchmarks/run backups` starts the cluster and runs this script.
set -euo pipefail

work_directory=$(mktemp -d)
cd "$work_directory"
trap 'rm -rf "$work_directory"' EXIT
export QLEASE_TIMEOUT=120

# Runs a command and checks its JSON output with the jq expression $1.
measure_command() {
  /usr/bin/time -f "%e s, %U s of user CPU, %M kB of memory: ${*:2}" "$QLEASE_PROGRAM" "${@:2}" --output json | jq -e "$1" >/dev/null
}

measure_command '.unsigned_decision_count == .decision_count' backup create --out whole
seq 100 | xargs -P 20 -I {} "$QLEASE_PROGRAM" robot revoke spare-{} --block-unknown --reason "ticket {}" --yes &>/dev/null
measure_command '.written_decision_count == 100' backup create --out increment --after whole
measure_command '.decision_count > 100' backup verify whole increment
measure_command '.unsigned_decision_count == 0' audit export --out audit
du --bytes --summarize whole increment audit "${QLEASE_CONFIG%/*}/replica-0/data"
