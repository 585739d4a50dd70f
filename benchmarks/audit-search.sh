#!/usr/bin/env bash
# Times audit filters through the command line and the console, and checks that their results agree.
# `benchmarks/run audit-search DIRECTORY` starts the cluster and runs this script.
set -euo pipefail

work_directory=$(mktemp -d)
cd "$work_directory"
"$QLEASE_PROGRAM" console --port 0 --token-file token >console.log &
console_pid=$!
trap 'kill $console_pid; wait; rm -rf "$work_directory"' EXIT

TIMEFORMAT='%3R s: first search, which waits for the replicas to index the log'
time "$QLEASE_PROGRAM" audit list --reason absent --timeout 600 >/dev/null
until api_url=$(grep -o 'http://[^/]*' console.log)/api/v1; do kill -0 $console_pid; sleep 0.2; done

time_filter() {
  local filter=$1 expected_count=$2
  for _ in 1 2 3; do
    TIMEFORMAT="%3R s: command line, $filter"
    time "$QLEASE_PROGRAM" audit list "--$filter" --limit 25 --output json >command.json
    TIMEFORMAT="%3R s: console, $filter"
    time curl -sSfG -H "Authorization: Bearer $(<token)" --data-urlencode "$filter" -d limit=25 \
      "$api_url/decisions" >console.json
    jq -es "map(map(.digest)) | .[0] == (.[1] | reverse) and (.[0] | length) == $expected_count" \
      command.json console.json >/dev/null
  done
}

time_filter "robot=$("$QLEASE_PROGRAM" robot list --output json | jq -r '.[0].id')" 25
time_filter 'reason=ticket 4321' 25
time_filter since=1y 25
for filter in robot=absent operator=absent reason=absent until=2020-01-01; do
  time_filter "$filter" 0
done
