#!/bin/sh
# Runs the harness on Tollgate's transport with no parity for bulk messages, leaving the tree as it is.
set -eu
cd "$(dirname "$0")"
source=$(cd ../../internal/peer/transport && pwd)/transfer.go
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
sed -E 's/^(	riskPerShard, leastRisk =) [^,]+/\1 1000/' "$source" >"$scratch/transfer.go"
printf '{"Replace": {"%s": "%s"}}' "$source" "$scratch/transfer.go" >"$scratch/overlay.json"
go run -overlay "$scratch/overlay.json" . -candidates tollgate "$@"
