#!/usr/bin/env bash
# Times commands and the console over many cells of seven local replicas and 1,000 robots each, and checks each result.
# Usage: cells.sh PATH_OF_QLEASE CELL_COUNT
set -euo pipefail

qlease=$(realpath "$1")
cell_count=${2:?usage: benchmarks/run cells CELL_COUNT}
run_count=10
console_benchmark=$(dirname "$(realpath "$0")")/cell-console.sh
work_directory=$(mktemp -d)
cd "$work_directory"
trap 'kill -KILL $(cat cell-*/pids); rm -rf "$work_directory"' EXIT
export QLEASE_CONFIG=$PWD/operator.toml
"$qlease" keygen operator --out-dir . >/dev/null
echo 'key_file = "operator.key"' >operator.toml

start_cell() {
  local cell=cell-$1 first_port=$((21000 + $1 * 7)) addresses index
  addresses="replica_addresses = [$(printf '"127.0.0.1:%d",' $(seq $first_port $((first_port + 6))))]"
  printf '[cells.%s]\n%s\ntrust_bundle_file = "%s/trust-bundle.toml"\n' "$cell" "$addresses" "$cell" >"$cell.toml"
  for index in {0..6}; do "$qlease" keygen replica --out-dir "$cell/$index"; done
  "$qlease" init cluster --replica "$cell"/?/replica.pub --admin admin=operator.pub --out-dir "$cell"
  for index in {0..6}; do
    printf '%s\n' "id = $index" "listen_address = '127.0.0.1:$((first_port + index))'" "$addresses" \
      "data_directory = 'data'" "trust_bundle_file = '../trust-bundle.toml'" \
      "identity_key_file = 'identity.key'" "attestation_key_file = 'attestation.key'" >"$cell/$index/replica.toml"
    "$qlease" init replica --config "$cell/$index/replica.toml" --genesis "$cell/genesis.bin"
    "$qlease" replica --config "$cell/$index/replica.toml" &>"$cell/$index/log" &
    echo $! >>"$cell/pids"
  done
}

# Runs a command $run_count times, and checks its exit code $2 and its JSON with the jq expression $3.
# It prints the median and the range of the seconds until the exit, and until the first acknowledgement.
time_command() {
  local run start_time code line
  for run in $(seq $run_count); do
    start_time=$EPOCHREALTIME code=0
    "$qlease" "${@:4}" --output json 2>&1 >result.json | while read -r line; do
      echo "$EPOCHREALTIME $line"
    done >error.log || code=$?
    awk -v start="$start_time" -v end="$EPOCHREALTIME" 'BEGIN { print end - start >>"exit.times" }
      /Received the receipts/ { print $1 - start >>"acknowledgement.times"; exit }' error.log
    if [[ $code != "$2" ]] || ! jq -e "$3" result.json >/dev/null; then
      echo "$1: exit code $code" && tail -n 3 error.log && exit 1
    fi
    rm -f operator.pending/*.decision
  done
  for line in *.times; do
    sort -n "$line" | awk -v name="$1, ${line%.times}" '{ time[NR] = $1 }
      END { printf "%.2f s (%.2f to %.2f): %s\n", time[int((NR + 1) / 2)], time[1], time[NR], name }'
  done
  rm ./*.times
}

for number in $(seq "$cell_count"); do start_cell "$number" >/dev/null & done
wait
cat cell-*.toml >>operator.toml
seq "$cell_count" | xargs -P 8 -I {} "$qlease" site create site-{} --zone dock --cell cell-{} --timeout 120 &>/dev/null
awk -v cells="$cell_count" 'BEGIN {
  print "id,site,zones,key_hash"
  for (row = 0; row < cells * 1000; row++) printf "amr-%d,site-%d,dock,%064x\n", row, row % cells + 1, row + 1
}' >robots.csv
run_count=1 time_command "import" 0 ".report.applied_count == $cell_count * 1000" robot import robots.csv --yes --timeout 120

revoke=(robot revoke --reason test --yes)
time_command "revoke by ID" 0 ".applied_count == 1" "${revoke[@]}" amr-0
time_command "revoke by ID with --cell" 0 ".applied_count == 1" "${revoke[@]}" amr-0 --cell cell-1
time_command "revoke in every cell" 0 ".applied_count == $cell_count" "${revoke[@]}" $(seq -f amr-%g "$cell_count")
time_command "revoke with an unknown ID" 3 ".applied_count == 1" "${revoke[@]}" amr-0 amr-0x
time_command "search" 0 'map(.id) == ["amr-0"]' robot list --search amr-0
time_command "list" 0 "length == $cell_count * 1000" robot list
"$console_benchmark" "$qlease" "$cell_count" 0
for silent_count in 1 $((cell_count - 1)); do
  kill -STOP $(seq -f cell-%g/pids 2 $((silent_count + 1)) | xargs cat)
  time_command "revoke by ID, silent cells: $silent_count" 5 \
    ".applied_count == 1 and (.missing_cells | length) == $silent_count" "${revoke[@]}" amr-0
  ((silent_count > 1)) || "$console_benchmark" "$qlease" "$cell_count" 1
done
