#!/usr/bin/env bash
# Builds dist/tollgate-VERSION-OS-ARCH.tar.gz for this machine's system, with its
# SHA-256. The version defaults to what `git describe` says.
set -euo pipefail
cd "$(dirname "$0")/.."

version=${1:-$(git describe --tags --always --dirty)}
name=tollgate-$version-$(go env GOOS)-$(go env GOARCH)
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT

# GNU ld would otherwise rewrite instructions of the post-quantum verifier, which is proved as it stands.
if [ "$(go env GOOS)" = linux ]; then export CGO_LDFLAGS="-O2 -g -Wl,--no-relax"; fi
# The portable flag has blst choose its instructions at run time, so that the
# binary also runs on older processors than this one.
CGO_CFLAGS="-O2 -D__BLST_PORTABLE__" go build -trimpath -ldflags "-X main.release=$version" -o "$stage/$name/tollgate" ./cmd/tollgate
# The pages link to the journal, the experiments and the source, so the whole tree goes along.
git ls-files -z | tar -c --null -T - | tar -x -C "$stage/$name"

mkdir -p dist
tar -czf "dist/$name.tar.gz" -C "$stage" "$name"
(cd dist && shasum -a 256 "$name.tar.gz" >"$name.tar.gz.sha256")
echo "dist/$name.tar.gz"
