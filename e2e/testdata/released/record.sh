#!/usr/bin/env bash
# usage: record.sh TOLLGATE NAME
# Has a release write the folders, backups and archive of three voters, and packs them as NAME.zip. See e2e/released_test.go.
set -euo pipefail
binary=$(realpath "$1") zip=$(realpath "$(dirname "$0")")/$2.zip scenario=$(realpath "$(dirname "$0")/scenario.toml")
work=$(mktemp -d) && cd "$work"
mkdir -p out/archive
TMPDIR=$work "$binary" devnet --scenario "$scenario" --seed 1 --set "relay.archive=$work/out/archive" >log 2>&1 &
devnet=$!
trap 'kill $devnet; wait; rm -rf "$work"' EXIT
after_slot() { until grep -q "^slot $1:" log; do kill -0 $devnet && sleep 0.1; done; }

after_slot 10
net=$(echo tollgate-devnet-*) relays="us-east-1 us-west-1 eu-west-1"
at="--config $net/us-east-1/relay.toml"
# The generator of G1, and twice that.
"$binary" builders add 0x97f1d3a73197d7942695638c4fa9ac0fc3688c4f9774b905a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bb --name acme --max-bid-eth 2.5 $at
"$binary" builders block 0xa572cbea904d67468808c8eb50a9450c9721db309128012543902d0ac358a62ae28f75bb8f1c7c42c39a8c5529bf0f4e --reason "for the record" $at
for relay in $relays; do
	mkdir "out/$relay"
	"$binary" backup "out/$relay/backup" --config "$net/$relay/relay.toml"
done

# The folders are as a crash would leave them.
after_slot 12
pids=$(pgrep -P $devnet)
kill -STOP $pids && sleep 0.1
for relay in $relays; do cp -r "$net/$relay/data" "$net/$relay/keys.toml" "out/$relay"; done
cp "$net/roster.toml" out
python3 -c 'import shutil, sys; shutil.make_archive(sys.argv[1][:-4], "zip", "out")' "$zip"
kill -CONT $pids
cat log
