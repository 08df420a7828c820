# Core assignment and resource sampling for the benchmark scripts, which source this file.
# shellcheck shell=bash

# Divides this shell's cores: sets `node_cpu_lists` to one `taskset` list per node, and
# `generator_cpu_list` to the rest. The nodes get the highest-numbered cores, because core 0 often
# handles device interrupts.
assign_cores() {
    local node_count=$1 node_core_count=$2 cores range index IFS=,
    mapfile -t cores < <(
        for range in $(awk '/^Cpus_allowed_list/ { print $2 }' /proc/$$/status); do
            seq "${range%-*}" "${range#*-}"
        done
    )
    local generator_core_count=$((${#cores[@]} - node_count * node_core_count))
    if ((generator_core_count < 1)); then
        echo "$node_count nodes with $node_core_count cores each leave none of the" \
            "${#cores[@]} available cores for the generator" >&2
        exit 2
    fi
    generator_cpu_list=${cores[*]:0:generator_core_count}
    node_cpu_lists=()
    for ((index = generator_core_count; index < ${#cores[@]}; index += node_core_count)); do
        node_cpu_lists+=("${cores[*]:index:node_core_count}")
    done
}

# Pins the processes of `node_pids`, and this shell with its later children, as `assign_cores` chose.
pin_processes() {
    local index
    for index in "${!node_pids[@]}"; do
        taskset --all-tasks --pid --cpu-list "${node_cpu_lists[index]}" "${node_pids[index]}"
    done >/dev/null
    taskset --pid --cpu-list "$generator_cpu_list" $$ >/dev/null
}

# Prints the time, and the CPU time, disk writes and resident memory of `node_pids`, as JSON.
sample_nodes() {
    local pid
    for pid in "${node_pids[@]}"; do
        awk 'NR == 1 { ticks = $14 + $15; pages = $24 }
             /^write_bytes/ { print "[" ticks "," pages "," $2 "]" }' "/proc/$pid/"{stat,io}
    done | jq --slurp --argjson ticks_per_second "$(getconf CLK_TCK)" \
        --argjson page_bytes "$(getconf PAGESIZE)" '
        {time: now,
         cpu_seconds: (map(.[0]) | add / $ticks_per_second),
         resident_megabytes: map(.[1] * $page_bytes / 1e6 | round),
         written_bytes: (map(.[2]) | add)}'
}

# Prints the CPU time of the given processes, in seconds.
sum_cpu_seconds() {
    local pid
    for pid in "$@"; do cat "/proc/$pid/stat"; done |
        awk -v rate="$(getconf CLK_TCK)" '{ ticks += $14 + $15 } END { printf "%.2f", ticks / rate }'
}

# jq functions that describe one CPU time, and all nodes' resource use, between two samples.
readonly FORMAT_USAGE='
    def format_cpu($before; $after; seconds; $payment_count):
        def round_to_hundredths: . * 100 | round / 100;
        (($after | seconds) - ($before | seconds)) as $seconds
        | "\($seconds * 1e6 / ([1, $payment_count] | max) | round_to_hundredths) CPU-s/M, "
          + "\($seconds / ($after.time - $before.time) | round_to_hundredths) cores busy";
    def format_usage($before; $after; $payment_count):
        def get_delta(field): ($after | field) - ($before | field);
        ([1, $payment_count] | max) as $count
        | "  \(format_cpu($before; $after; .cpu_seconds; $count)), "
          + "disk \(get_delta(.written_bytes) / get_delta(.time) / 1e6 | round) MB/s and "
          + "\(get_delta(.written_bytes) / $count | round) B per payment, "
          + "RSS MB \($after.resident_megabytes | join(" "))";'
