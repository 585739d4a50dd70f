#!/usr/bin/env bash
# Times bulk operator commands and console requests against seven local replicas, and checks each command's result.
# Usage: operator-commands.sh PATH_OF_QLEASE ROBOT_COUNT
set -euo pipefail

qlease=$(realpath "$1")
robot_count=${2:?usage: benchmarks/run operator-commands ROBOT_COUNT}
site_count=$(((robot_count * 3 + 9999) / 10000))
work_directory=$(mktemp -d)
cd "$work_directory"
"$qlease" dev --data-dir cluster --robots 10 >dev.log 2>&1 &
dev_pid=$!
trap 'kill $dev_pid ${console_pid:-}; wait; rm -rf "$work_directory"' EXIT
export QLEASE_CONFIG=$PWD/cluster/operator.toml
until [[ -f $QLEASE_CONFIG ]]; do kill -0 $dev_pid; sleep 0.2; done

seq 0 $((site_count - 1)) | xargs -P 30 -I {} "$qlease" site create site-{} --zone dock,aisle,lift &>/dev/null
# Site sizes are uneven, IDs are in random order, and 1% of the robots have the label batch=0.
awk -v robots="$robot_count" -v sites="$site_count" 'BEGIN {
  print "id,site,zones,key_hash,labels"
  for (row = 0; row < robots; row++)
    printf "amr-%04x-%d,site-%d,dock;aisle,%064x,batch=%d\n", rand() * 65536, row, sites * rand() ^ 1.5, row, row % 100
}' >robots.csv

# Runs a command and checks its JSON output with the jq expression $1.
time_command() {
  local TIMEFORMAT="%1R s: ${*:2}"
  time "$qlease" "${@:2}" --output json >result.json 2>error.log || { tail -n 3 error.log; exit 1; }
  jq -e "$1" result.json >/dev/null
}

count_written_bytes() {
  awk '/^wchar/ { print $2 }' "/proc/$(pgrep -P $dev_pid -f replica-0)/io"
}

# Revokes one robot repeatedly until the import has ended, and prints each duration in seconds.
time_revocations() {
  local TIMEFORMAT=%1R
  while [[ -f robots.csv && ! -f imported ]]; do
    time "$qlease" robot revoke probe --reason test --yes &>/dev/null
  done
}

"$qlease" robot enrol probe --site site-0 --key-hash "$(printf f%063d 0)" --yes &>/dev/null
time_revocations 2>revocations.log &
time_command ".report.applied_count == $robot_count" robot import robots.csv --yes
touch imported
wait $!
echo "$(sort -n revocations.log | tail -n 1) s: slowest of $(wc -l <revocations.log) revocations during the import"
echo "$(($(count_written_bytes) / 1000000)) MB: written by replica 0"
time_command ".unchanged_count == $robot_count" robot import robots.csv
time_command "length == $robot_count" robot list --search amr-
time_command ".applied_count == $robot_count / 100" robot revoke --label batch=0 --reason test --yes
time_command ".reinstated_count == $robot_count / 100" robot reinstate --label batch=0 --reason test --yes
time_command ".applied_count == 1" robot revoke spare --block-unknown --reason test --yes
time_command ".robot_count >= $robot_count" backup create --out backup.archive
time_command ".robot_count >= $robot_count" backup verify backup.archive
du -h backup.archive

"$qlease" console --port 0 --token-file token >console.log &
console_pid=$!
until api_url=$(grep -o 'http://[^/]*' console.log)/api/v1; do kill -0 $console_pid; sleep 0.2; done
# The console answers this once it has read all robots.
TIMEFORMAT='%1R s: start of the console'
time curl -sf -o /dev/null --retry 600 --retry-delay 1 -H "Authorization: Bearer $(<token)" "$api_url/sites/site-0/zones"
time_request() {
  for _ in 1 2 3; do
    curl -sSf -o /dev/null -w "%{time_total} s: $1\n" -H "Authorization: Bearer $(<token)" "${@:2}" "$api_url/$1"
  done
}
robot_id=$(tail -n 1 robots.csv | cut -d , -f 1)
for path in overview robots "robots?search=$robot_id" "robots?labels=batch=7" "robots?status=revoked" "robots?mode=conservative" \
  "robots?limit=1000&cursor=$robot_id" "robots/$robot_id" sites/site-0/zones decisions; do
  time_request "$path"
done
for action in revoke reinstate revoke; do
  "$qlease" robot $action "$robot_id" --reason test --yes &>/dev/null
  curl -sSf -o result.json -w "%{time_total} s: the search directly after a change\n" -H "Authorization: Bearer $(<token)" "$api_url/robots?search=$robot_id"
  jq -e ".robots[0].status == if \"$action\" == \"revoke\" then \"revoked\" else \"active\" end" result.json >/dev/null
done
grep VmHWM "/proc/$console_pid/status"
time_request operations --json '{"selector": {"site": "site-0"}, "change": {"action": "revoke"}}'
