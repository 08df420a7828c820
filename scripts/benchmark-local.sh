#!/usr/bin/env bash
# Starts a temporary local cluster, runs `mergeledger bench` on it, and prints each step's result
# with the server CPU time per million committed payments and each node's resident memory.
# Exits with a nonzero status unless every run is verified. Needs Linux, jq and taskset.
set -euo pipefail

print_usage() {
    cat <<'USAGE'
Usage: scripts/benchmark-local.sh [OPTIONS] [-- BENCH_ARGUMENTS]

  --nodes COUNT              Node processes [default: 3]
  --block-interval DURATION  Time between blocks [default: 200ms]
  --pin                      Pin each node to its own core, and the generator to the other cores
  --runs COUNT               Successive runs on the same cluster, each with a new seed [default: 1]
  --binary FILE              [default: target/release/mergeledger]

The cluster's data is in a new directory under $TMPDIR, which must be on a disk, not on tmpfs.
Example: scripts/benchmark-local.sh --pin -- --accounts 10M --rate 500k,1M --duration 60s
USAGE
}

node_count=3
block_interval=200ms
is_pinned=false
run_count=1
binary=$(dirname "$0")/../target/release/mergeledger
while (($#)); do
    case $1 in
    --nodes) node_count=${2:?--nodes needs a value} && shift ;;
    --block-interval) block_interval=${2:?--block-interval needs a value} && shift ;;
    --runs) run_count=${2:?--runs needs a value} && shift ;;
    --binary) binary=${2:?--binary needs a value} && shift ;;
    --pin) is_pinned=true ;;
    --help) print_usage && exit 0 ;;
    --) shift && break ;;
    *) print_usage >&2 && exit 2 ;;
    esac
    shift
done
bench_arguments=("$@")

if $is_pinned && ((node_count >= $(nproc))); then
    echo "--pin needs more than $node_count cores for --nodes $node_count, got $(nproc)" >&2
    exit 2
fi

start_cluster() {
    local layout=(--nodes "$node_count" --block-interval "$block_interval")
    if $is_pinned; then layout+=(--workers 1); fi
    "$binary" local start --directory "$cluster_directory" "${layout[@]}" >/dev/null
    mapfile -t node_pids < <(jq '.nodes[].pid' "$cluster_directory/cluster.json")
}

remove_cluster() {
    if [[ -e $cluster_directory/cluster.json ]]; then
        "$binary" local stop --directory "$cluster_directory" >/dev/null
    fi
    rm -rf "$work_directory"
}

# The nodes get the highest-numbered cores, because core 0 often handles device interrupts.
pin_processes() {
    local core pid
    core=$(nproc)
    for pid in "${node_pids[@]}"; do
        core=$((core - 1))
        taskset --all-tasks --pid --cpu-list "$core" "$pid" >/dev/null
    done
    taskset --pid --cpu-list "0-$((core - 1))" $$ >/dev/null
}

# Prints the nodes' total user and system CPU time and each node's resident memory, as JSON.
sample_nodes() {
    local pid
    for pid in "${node_pids[@]}"; do
        cut --delimiter ' ' --fields 14,15,24 --output-delimiter , "/proc/$pid/stat"
    done | jq --raw-input --slurp --argjson ticks_per_second "$(getconf CLK_TCK)" \
        --argjson page_bytes "$(getconf PAGESIZE)" '
        [split("\n")[] | select(. != "") | split(",") | map(tonumber)]
        | {cpu_seconds: (map(.[0] + .[1]) | add / $ticks_per_second),
           resident_megabytes: map(.[2] * $page_bytes / 1e6 | round)}'
}

# Reads the progress lines of `bench`, and samples the nodes before the first step and after each
# step. The CPU time therefore excludes account creation and verification.
sample_step_boundaries() {
    local line
    while IFS= read -r line; do
        echo "$line" >&2
        case $line in *"] running "* | *" committed/s, "*) sample_nodes ;; esac
    done
}

# The timeline includes the warm-up, as the CPU samples do.
print_steps() {
    jq --raw-output --slurpfile samples "$work_directory/samples.json" '
        . as $report | (if .steps == [] then [.] else .steps end) | to_entries[]
        | $samples[.key] as $before | $samples[.key + 1] as $after | .value
        | (($after.cpu_seconds - $before.cpu_seconds) * 1e6
           / ([1, ([.timeline[].committed] | add)] | max)) as $cpu_seconds_per_million
        | "rate \(.rate // "max") \(if .is_sustained then "sustained" else "NOT sustained" end): "
          + "\(.committed_per_second | round)/s, p50 \(.latency_ms.p50 | round) ms, "
          + "p99 \(.latency_ms.p99 | round) ms, gap \(.max_commit_gap_ms | round) ms, "
          + "\($cpu_seconds_per_million * 100 | round / 100) CPU-s/M, "
          + "seed \($report.seed), \($report.violations) violations",
          "  RSS MB: \($after.resident_megabytes | join(" "))"' "$work_directory/report.json"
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
    "$binary" bench --json "${bench_arguments[@]}" 2>&1 >"$work_directory/report.json" |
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
if $is_pinned; then pin_processes; fi
for ((run = 0; run < run_count; run++)); do
    run_benchmark
done
