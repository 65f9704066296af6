#!/usr/bin/env bash
# bench.sh BINARY: both workloads, and each with one switch if the checkout has them. It prints medians.
here=$(dirname "$0")
play() { echo "# $*" && env "${@:3}" "$here/run.sh" "$1" "$2" | grep -E "^(${ROWS} p50|everywhere)" | sed -E 's/([a-z_]{4})[a-z_]+/\1/g; s/(\.[0-9])[0-9]+/\1/g'; }
ROWS='(big|rest)' play "$1" osprey
ROWS=rest play "$1" osprey-pool
if [[ -f internal/payload/courier/listing.go ]]; then
	ROWS=big play "$1" osprey CHUNK=32
	ROWS=rest play "$1" osprey-pool LIST=0
fi
