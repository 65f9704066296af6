#!/usr/bin/env bash
# Plays workloads on new seeds, and prints a line of figures for each. Needs jq.
# usage: run.sh BINARY SLOTS 'SCENARIO [FLAGS]'...
set -euo pipefail
binary=$1 slots=$2
shift 2
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
for workload in "$@"; do
	run=$(mktemp -d -p "$scratch")
	read -ra flags <<<"$workload"
	TMPDIR=$run "$binary" devnet --seed "${SEED:-$SRANDOM}" --slots "$slots" --report "$run/report.json" --scenario "${flags[@]}" >"$run/log" 2>&1 ||
		grep -A1 -E 'VIOLATED$|^tollgate:' "$run/log" | cut -c1-300 | head -n 6 || true
	jq -r --arg name "${flags[0]##*/}" '
		def n: if . == null then "-" else round end;
		def spread: "\(.p50 | n)/\(.p99 | n)";
		def mb: if . == null then "-" else . / 1e6 | round end;
		"\($name) seed \(.seed): everywhere \(.bid_to_everywhere_ms | "p50 \(.p50 | n) p90 \(.p90 | n) p99 \(.p99 | n) final \(.final_winners.p50 | n) roofline \(.roofline.p99 | n)");" +
		" steps \([.steps_ms[]? | "\(.name) \(.p50 | n)/\(.p99 | n)"] | join(" "));" +
		" answer \(.bid_answer_ms.p99 | n) header \(.get_header_ms.p99 | n) publish \(.publish_ms.p99 | n) sold \(.sales.sold | n)/\(.sales.offered | n) refused \(.refusals.refused)/\(.refusals.asks);" +
		" MB/slot \(.cross_region_bytes_per_slot | mb) launches \(.launches_per_slot | n) cpu \(.voters.cpu_ms_per_slot | n) memory \(.peak_relay_memory_bytes | mb)" +
		(.replacing | if . then " replacing: everywhere \(.bid_to_everywhere_ms | spread) gone \(.lowered_gone_ms | spread) no bid \(.no_bid_share * 1e4 | round / 100)% changed \(.winner_changed)/\(.auctions);" else "" end) +
		" late \(.generator_lateness_ms.p99 | n) violations \(.violations)"' "$run/report.json"
	rm -rf "$run"
done
