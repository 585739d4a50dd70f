#!/usr/bin/env bash
# Times a console's requests over the running cells of cells.sh, and checks each result.
# Usage: cell-console.sh PATH_OF_QLEASE CELL_COUNT SILENT_CELL_COUNT, with QLEASE_CONFIG set
set -euo pipefail

qlease=$1 cell_count=$2 silent_count=$3
run_count=10 idle_duration_s=10 url=http://127.0.0.1:20999/api/v1
start_time=$EPOCHREALTIME
"$qlease" console --port 20999 --token-file console.token &>console.log &
console_pid=$!
trap 'kill $console_pid' EXIT

call_api() { curl -sS --fail -H "Authorization: Bearer $(cat console.token)" -o result.json "$url$1" "${@:2}"; }

# Sends the request $3 $run_count times, checks its JSON with the jq expression $2, and prints the
# median and the range of its seconds.
time_request() {
  for _ in $(seq $run_count); do
    call_api "${@:3}" --write-out '%{time_total}\n'
    jq -e "$2" result.json >/dev/null || { echo "$1: unexpected result" >&2 && exit 1; }
  done | sort -n | awk -v name="$1" '{ time[NR] = $1 }
    END { printf "%.3f s (%.3f to %.3f): console %s\n", time[int((NR + 1) / 2)], time[1], time[NR], name }'
}

read_cpu_ticks() { awk '{ print $14 + $15 }' "/proc/$console_pid/stat"; }

answering_count=$((cell_count - silent_count))
has_all_cells="[.cells[] | select(.read_error == null)] | length == $answering_count"
until call_api /overview 2>/dev/null && jq -e "$has_all_cells" result.json >/dev/null; do
  kill -0 $console_pid
  sleep 0.1
done
awk -v start="$start_time" -v end="$EPOCHREALTIME" -v count="$silent_count" \
  'BEGIN { printf "%.1f s: console start, silent cells: %d\n", end - start, count }'
time_request "search" '.robots | map(.id) == ["amr-0"]' '/robots?search=amr-0'
time_request "first page" ".position.total_count == $answering_count * 1000" /robots
time_request "overview" "(.sites | length) == $answering_count" /overview
time_request "robot" '.robot.cell == "cell-1"' /robots/amr-0
((silent_count > 0)) || time_request "audit page" 'length == 26' '/decisions?limit=26'
start_ticks=$(read_cpu_ticks)
sleep $idle_duration_s
echo "console: idle $((($(read_cpu_ticks) - start_ticks) * 100 / $(getconf CLK_TCK) / idle_duration_s))% of a core," \
  "peak $(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$console_pid/status") MiB," \
  "$(find "/proc/$console_pid/fd" -lname 'socket:*' | wc -l) sockets"
