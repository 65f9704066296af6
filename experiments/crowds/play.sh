#!/bin/bash
# Usage: play.sh TOLLGATE CROWDS RELAYS 'DEVNET FLAGS' 'CROWD FLAGS AND NAME'...
# Plays crowds together at a devnet's first relays. With PROFILE=FILE it saves 10 s of the first relay's CPU profile.
# With TABLE=DIR each relay begins with the registrations that 'crowds table' wrote there.
set -u
tollgate=$1 crowds=$2 count=$3 settings=$4
shift 4
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
if [ -n "${TABLE:-}" ]; then
	cat >"$work/relay" <<-END
		#!/bin/bash
		[ "\$1" = relay ] && mkdir -p "\${3%/*}/data" && cp -rT "$(realpath "$TABLE")" "\${3%/*}/data/registrations"
		exec "$(realpath "$tollgate")" "\$@"
	END
	chmod +x "$work/relay"
	settings+=" --relay $work/relay"
fi
TMPDIR=$work "$tollgate" devnet --scenario "$(dirname "$0")/crowds.toml" --endpoints "$work/relays" $settings >"$work/log" 2>&1 &
devnet=$!
until grep -qs '^us-east-1 ' "$work/log" && [ -s "$work/relays" ]; do
	kill -0 $devnet 2>/dev/null || { cat "$work/log"; exit 2; }
	sleep 0.1
done
read -r _ _ admin beacon < <(grep '^us-east-1 ' "$work/log")
[ -n "${PROFILE:-}" ] && (sleep "${PROFILE_AFTER:-5}" && curl -so "$PROFILE" "$admin/debug/pprof/profile?seconds=10") &
for crowd; do
	"$crowds" -beacon "$beacon" -relays "$(head -n "$count" "$work/relays" | paste -sd,)" $crowd &
done
wait
sed -n '/^Playing/,$p' "$work/log" | grep -E '^(A new best|The slowest|Proposers|Requests|PASS|FAIL|VOID)'
