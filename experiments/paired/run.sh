#!/usr/bin/env bash
# run.sh OLD NEW [devnet flags]: the old build also runs the devnet.
set -euo pipefail
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cp "$1" "$scratch/devnet" && cp "$1" "$scratch/old" && cp "$2" "$scratch/new"
shift 2
cat >"$scratch/relay" <<'END'
#!/usr/bin/env bash
build=old
[[ $1 == relay && $(dirname "$3") == *[02468] ]] && build=new
exec "$(dirname "$0")/$build" "$@"
END
chmod +x "$scratch/relay"
perf record -q -e cpu-clock -F 499 -g -o "$scratch/samples" -- "$scratch/devnet" devnet --relay "$scratch/relay" "$@" | tail -n 3 || true
perf script -i "$scratch/samples" -F comm,pid,time,ip,sym --no-inline | "$(dirname "$0")/split.py"
