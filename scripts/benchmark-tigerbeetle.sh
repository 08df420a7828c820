#!/usr/bin/env bash
# Runs TigerBeetle's own benchmark on three temporary replicas, each pinned to one core, with the
# skew of the `peak` workload. It uses the same cores and accounting as `benchmark-local.sh --pin`.
# Needs Linux with io_uring, jq, taskset and python3.
set -euo pipefail
source "$(dirname "$0")/benchmark-common.sh"

print_usage() {
    cat <<'USAGE'
Usage: scripts/benchmark-tigerbeetle.sh BINARY [BENCHMARK_ARGUMENTS]

BINARY is a release build of `tigerbeetle`, and the arguments go to its `benchmark` command.
The replicas need 26 GB of memory. Their files are under $TMPDIR, and exceed 48 GB with 10M
accounts and 4M transfers.
Example: scripts/benchmark-tigerbeetle.sh ./tigerbeetle --account-count=1000000 --clients=4
USAGE
}

if [[ ${1:-} == --help ]]; then print_usage && exit 0; fi
if [[ ! -x ${1:-} ]]; then print_usage >&2 && exit 2; fi
binary=$1
benchmark_arguments=("${@:2}")

readonly REPLICA_COUNT=3
# The account cache holds 10M accounts; its default size holds 1M.
readonly CACHE_OPTIONS=(--experimental --cache-accounts=2GiB --cache-grid=4GiB)
# mergeledger keeps no balance history per account either.
readonly WORKLOAD_OPTIONS=(--account-count-hot=300 --transfer-hot-percent=80 --no-history)

find_free_addresses() {
    python3 -c '
import socket, sys
sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(int(sys.argv[1]))]
print(",".join("%s:%d" % server.getsockname() for server in sockets))' "$REPLICA_COUNT"
}

start_cluster() {
    local index file
    for ((index = 0; index < REPLICA_COUNT; index++)); do
        file=$work_directory/replica-$index
        "$binary" format --cluster=0 --replica=$index --replica-count=$REPLICA_COUNT "$file" \
            2>"$file.log"
        "$binary" start --addresses="$addresses" "${CACHE_OPTIONS[@]}" "$file" 2>>"$file.log" &
        node_pids+=($!)
    done
}

# The benchmark's client retries forever, so it must not start unless every replica listens.
wait_for_replicas() {
    local index
    for index in "${!node_pids[@]}"; do
        until grep --quiet 'listening on' "$work_directory/replica-$index.log"; do
            if [[ ! -e /proc/${node_pids[index]} ]]; then
                cat "$work_directory/replica-$index.log" >&2 && exit 1
            fi
            sleep 0.1
        done
    done
}

remove_cluster() {
    kill "${node_pids[@]}" ${benchmark_pid:+"$benchmark_pid"} 2>/dev/null || true
    wait
    rm -rf "$work_directory"
}

# Prints a sample at the first reply to a transfer batch and one after the last, so that the CPU
# time excludes account creation, and each result line as a JSON string.
sample_transfer_phase() {
    local line is_started=false
    while IFS= read -r line; do
        case $line in
        *": batch "*" tx in "*) $is_started || sample_nodes && is_started=true ;;
        *" batches in "*) sample_nodes && jq --raw-input . <<<"$line" ;;
        "load accepted"* | "batch latency"*) jq --raw-input . <<<"$line" ;;
        *) echo "$line" >&2 ;;
        esac
    done
}

print_result() {
    jq --slurp --raw-output "$FORMAT_USAGE"'
        map(objects) as [$before, $after] | (map(strings) | join("\n")) as $report
        | def parse_number($pattern): $report | match($pattern).captures[0].string | tonumber;
        parse_number("accepted = (\\d+)") as $rate | parse_number("in ([0-9.]+) s") as $seconds
        | "\($rate)/s for \($seconds) s, p50 \(parse_number("p50 += (\\d+)")) ms, "
          + "p99 \(parse_number("p99 += (\\d+)")) ms",
          format_usage($before; $after; $rate * $seconds)'
}

# Fails if a replica exits first, which a full disk causes.
run_benchmark() {
    local output=$work_directory/output reporter_pid exited_pid status=0
    mkfifo "$output"
    sample_transfer_phase <"$output" | print_result &
    reporter_pid=$!
    "$binary" benchmark --addresses="$addresses" --print-batch-timings --query-count=0 \
        "${WORKLOAD_OPTIONS[@]}" "${benchmark_arguments[@]}" &>"$output" &
    benchmark_pid=$!
    wait -n -p exited_pid "${node_pids[@]}" "$benchmark_pid" || status=$?
    if [[ $exited_pid != "$benchmark_pid" ]]; then
        echo "a replica exited with status $status" >&2
        tail --lines 5 "$work_directory"/*.log >&2 && exit 1
    fi
    benchmark_pid=
    wait "$reporter_pid"
    return $status
}

assign_cores $REPLICA_COUNT 1
addresses=$(find_free_addresses)
node_pids=()
work_directory=$(mktemp -d)
trap remove_cluster EXIT

start_cluster
wait_for_replicas
pin_processes
run_benchmark
