#!/bin/sh
# Times one shape of traffic on five relays with 500 Mbit/s interfaces, and prints a line of figures.
# Usage: shapes.sh TOLLGATE SHAPE [devnet flags, such as --relay OLD_TOLLGATE]
set -eu
tollgate=$1 shape=$2
shift 2
case $shape in
usual) settings= ;;
small-transactions) settings='shared_bytes=512000 shared_tx_bytes=256' ;;
json-gzip) settings='whole_body_share=1 encodings=["json+gzip"] steady_rate=10 burst_rate=40' ;;
changing-blobs) settings='blobs=21 blob_pool=63' ;;
10-mb) settings='payloads=unique unique_bytes=10000000 steady_rate=2 burst_rate=10' ;;
*) echo "no shape is called $shape" >&2 && exit 2 ;;
esac
set -f
for setting in builders=20 steady_ms=3000 steady_rate=20 burst_rate=400 probes.read_back=20 $settings; do
	set -- "$@" --set "traffic.$setting"
done
report=$(mktemp)
trap 'rm -f "$report"' EXIT
"$tollgate" devnet --scenario kestrel --slots 6 --set network.relays_per_region=1 --set network.interface_mbit=500 --set relay.bulk_mbit=500 \
	--set chain.slot_length=6s --set chain.reorg_rate=0 --report "$report" "$@" >"${LOG:-/dev/null}" 2>&1 || true
jq -c --arg shape "$shape" '{$shape, seed, void, violations} + (.bid_to_everywhere_ms | {n, p50, p99, misses, roofline: [.roofline.p50, .roofline.p99]})' "$report"
