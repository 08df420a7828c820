#!/usr/bin/env bash
# Starts a temporary local cluster and one gateway, and prints the CPU time per operation of each
# HTTP/2 interface. Arguments go to the example `http_cost`; --help lists them. Needs Linux and jq.
#
#   cargo build --release -p mergeledger -p mergeledger-bench --bins --examples
#   scripts/benchmark-http.sh --connections 8
set -euo pipefail

release_directory=$(dirname "$0")/../target/release
binary=${MERGELEDGER_BINARY:-$release_directory/mergeledger}
generator=${HTTP_COST_BINARY:-$release_directory/examples/http_cost}
gateway_address=127.0.0.1:${GATEWAY_PORT:-17402}
account_count=1000000
opening_balance=1000000000

remove_cluster() {
    if [[ -v gateway_pid ]]; then kill "$gateway_pid" 2>/dev/null || true; fi
    if [[ -e $manifest ]]; then "$binary" local stop --directory "$cluster_directory" >/dev/null; fi
    rm -rf "$work_directory"
}

work_directory=$(mktemp -d)
cluster_directory=$work_directory/cluster
manifest=$cluster_directory/cluster.json
export MERGELEDGER_PROFILE=$cluster_directory/admin.toml
trap remove_cluster EXIT

"$binary" local start --directory "$cluster_directory" >/dev/null
"$binary" gateway --listen "$gateway_address" >"$work_directory/gateway.log" 2>&1 &
gateway_pid=$!
{
    echo id,asset,opening_balance
    seq "$account_count" | sed "s/$/,XTS,$opening_balance/"
} >"$work_directory/accounts.csv"
"$binary" import accounts "$work_directory/accounts.csv" \
    --expected-total $((account_count * opening_balance)) >/dev/null
kill -0 "$gateway_pid" 2>/dev/null || { cat "$work_directory/gateway.log" >&2 && exit 1; }

MERGELEDGER_TOKEN=$("$binary" token create --name benchmark --role pay --json | jq --raw-output .token)
export MERGELEDGER_TOKEN
ulimit -n "$(ulimit -Hn)"
"$generator" --http-url "http://$gateway_address" --accounts "$account_count" \
    --gateway-pid "$gateway_pid" --node-pids "$(jq --raw-output '[.nodes[].pid] | join(",")' "$manifest")" "$@"
