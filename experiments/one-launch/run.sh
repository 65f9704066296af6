#!/usr/bin/env bash
# run.sh BINARY SCENARIO [devnet flags]: plays two slots with the trace on, and prints the stages.
binary=$1 scenario=$2
shift 2
TG_TRACE=$(mktemp -d)
export TG_TRACE
"$binary" devnet --scenario "$scenario" --seed "${SEED:-101}" --slots 2 --set traffic.probes.read_back=20 --report "$TG_TRACE/report.json" "$@" >"$TG_TRACE/log" 2>&1
# shellcheck disable=SC2086 # REGIONS is a list
"$(dirname "$0")/account.py" "$TG_TRACE" $REGIONS
rm -rf "$TG_TRACE"
