#!/usr/bin/env bash
# Starts a temporary local cluster, runs `mergeledger bench` on it, and prints each step's result
# with the nodes' CPU time, disk writes and resident memory, and the CPU time of the gateways and
# the generator.
# Exits with a nonzero status unless every run is verified. Needs Linux, jq and taskset.
set -euo pipefail
source "$(dirname "$0")/benchmark-common.sh"

print_usage() {
    cat <<'USAGE'
Usage: scripts/benchmark-local.sh [OPTIONS] [-- BENCH_ARGUMENTS]

  --nodes COUNT              Node processes [default: 3]
  --block-interval DURATION  Time between blocks [default: 200ms]
  --pin                      Pin each node to its own core, and the generator to the other cores
  --node-cores COUNT         Like --pin, with COUNT cores per node
  --gateways COUNT           Gateway processes, which bench gets as --http-url [default: 0]
  --gateway-port PORT        The first of their consecutive loopback ports [default: 17402]
  --runs COUNT               Successive runs on the same cluster, each with a new seed [default: 1]
  --binary FILE              [default: target/release/mergeledger]

The cluster's data is in a new directory under $TMPDIR. On tmpfs, a run omits the disk's cost.
Example: scripts/benchmark-local.sh --pin -- --accounts 10M --rate 500k,1M --duration 60s
USAGE
}

node_count=3
block_interval=200ms
node_core_count=
gateway_count=0
gateway_port=17402
gateway_pids=()
run_count=1
binary=$(dirname "$0")/../target/release/mergeledger
while (($#)); do
    case $1 in
    --nodes) node_count=${2:?--nodes needs a value} && shift ;;
    --block-interval) block_interval=${2:?--block-interval needs a value} && shift ;;
    --gateways) gateway_count=${2:?--gateways needs a value} && shift ;;
    --gateway-port) gateway_port=${2:?--gateway-port needs a value} && shift ;;
    --runs) run_count=${2:?--runs needs a value} && shift ;;
    --binary) binary=${2:?--binary needs a value} && shift ;;
    --node-cores) node_core_count=${2:?--node-cores needs a value} && shift ;;
    --pin) node_core_count=1 ;;
    --help) print_usage && exit 0 ;;
    --) shift && break ;;
    *) print_usage >&2 && exit 2 ;;
    esac
    shift
done
bench_arguments=("$@")

if [[ $node_core_count ]]; then assign_cores "$node_count" "$node_core_count"; fi

start_cluster() {
    local layout=(--nodes "$node_count" --block-interval "$block_interval")
    if [[ $node_core_count ]]; then layout+=(--workers "$node_core_count"); fi
    "$binary" local start --directory "$cluster_directory" "${layout[@]}" >/dev/null
    mapfile -t node_pids < <(jq '.nodes[].pid' "$cluster_directory/cluster.json")
}

# They share the generator's cores.
start_gateways() {
    local index log urls=() IFS=,
    for ((index = 0; index < gateway_count; index++)); do
        log=$work_directory/gateway-$index.log
        "$binary" gateway --listen "127.0.0.1:$((gateway_port + index))" >"$log" 2>&1 &
        gateway_pids+=($!)
        urls+=("http://127.0.0.1:$((gateway_port + index))")
        until grep --quiet listening "$log"; do
            kill -0 $! 2>/dev/null || { cat "$log" >&2 && exit 1; }
            sleep 0.1
        done
    done
    bench_arguments+=(--http-url "${urls[*]}")
    MERGELEDGER_TOKEN=$(jq --raw-output .token "$cluster_directory/cluster.json")
    export MERGELEDGER_TOKEN
}

remove_cluster() {
    if ((${#gateway_pids[@]})); then kill "${gateway_pids[@]}" 2>/dev/null || true; fi
    if [[ -e $cluster_directory/cluster.json ]]; then
        "$binary" local stop --directory "$cluster_directory" >/dev/null
    fi
    rm -rf "$work_directory"
}

sample_processes() {
    sample_nodes | jq --argjson gateways "$(sum_cpu_seconds "${gateway_pids[@]}")" \
        --argjson generator "$(sum_cpu_seconds "$(<"$work_directory/bench.pid")")" \
        '. + {gateway_cpu_seconds: $gateways, generator_cpu_seconds: $generator}'
}

# Reads the progress lines of `bench`, and samples the processes before the first step and after each
# step. The CPU time therefore excludes account creation and verification.
sample_step_boundaries() {
    local line
    while IFS= read -r line; do
        echo "$line" >&2
        case $line in *"] running "* | *" committed/s, "*) sample_processes ;; esac
    done
}

# The timeline includes the warm-up, as the CPU samples do.
print_steps() {
    jq --raw-output --slurpfile samples "$work_directory/samples.json" "$FORMAT_USAGE"'
        . as $report | (if .steps == [] then [.] else .steps end) | to_entries[]
        | $samples[.key] as $before | $samples[.key + 1] as $after | .value
        | "rate \(.rate // "max") \(if .is_sustained then "sustained" else "NOT sustained" end): "
          + "\(.committed_per_second | round)/s, p50 \(.latency_ms.p50 | round) ms, "
          + "p99 \(.latency_ms.p99 | round) ms, gap \(.max_commit_gap_ms | round) ms, "
          + "seed \($report.seed), \($report.violations) violations",
          (([.timeline[].committed] | add) as $count
           | format_usage($before; $after; $count),
             "  gateways \(format_cpu($before; $after; .gateway_cpu_seconds; $count)); "
             + "generator \(format_cpu($before; $after; .generator_cpu_seconds; $count))"),
          (.kinds // {} | to_entries[] | select(.key | test("read|lookup"))
           | "  \(.key): p50 \(.value.latency_ms.p50 | round) ms, "
             + "p99 \(.value.latency_ms.p99 | round) ms")' "$work_directory/report.json"
}

print_storage() {
    "$binary" status --json | jq --raw-output '
        def sum_field(field): [.nodes[].status | field] | add;
        (sum_field(.account_table_bytes) / sum_field(.account_count) * 10 | round / 10) as $bytes
        | "  \($bytes) B per account and replica, "
          + "history \(sum_field(.history_bytes) / 1e6 | round) MB, "
          + "log \(sum_field(.log_bytes) / 1e6 | round) MB"'
}

run_benchmark() {
    (echo $BASHPID >"$work_directory/bench.pid" &&
        exec "$binary" bench --json "${bench_arguments[@]}") 2>&1 >"$work_directory/report.json" |
        sample_step_boundaries >"$work_directory/samples.json"
    print_steps
    print_storage
    jq --exit-status '.is_verified and .violations == 0' "$work_directory/report.json" >/dev/null
}

work_directory=$(mktemp -d)
cluster_directory=$work_directory/cluster
export MERGELEDGER_PROFILE=$cluster_directory/admin.toml
trap remove_cluster EXIT

start_cluster
if [[ $node_core_count ]]; then pin_processes; fi
if ((gateway_count)); then start_gateways; fi
for ((run = 0; run < run_count; run++)); do
    run_benchmark
done
