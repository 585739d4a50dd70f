#!/usr/bin/env bash
# Runs scenarios/scale/large-site.toml with both gateways on cores 0 to 5, and all else on the other cores.
# Arguments go to `qlease-chaos run`.
set -euo pipefail

scenario=$(dirname "$0")/../scenarios/scale/large-site.toml
taskset --cpu-list "6-$(($(nproc) - 1))" qlease-chaos run "$scenario" "$@" &
runner_pid=$!
trap 'kill "$runner_pid"' INT TERM
gateway_pids=()
while ((${#gateway_pids[@]} < 2)) && kill -0 "$runner_pid"; do
  sleep 1
  mapfile -t gateway_pids < <(pgrep --parent "$runner_pid" --full ' gateway ')
done
for pid in "${gateway_pids[@]}"; do
  taskset --all-tasks --cpu-list --pid 0-5 "$pid" >/dev/null
done
wait "$runner_pid"
