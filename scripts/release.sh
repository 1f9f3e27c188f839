#!/usr/bin/env bash
# Builds release archives and their checksums in dist/.
# Usage: scripts/release.sh [OS/ARCH ...]
set -euo pipefail
cd "$(dirname "$0")/.."

version=$(git describe --tags --always --dirty 2>/dev/null || echo unknown)
targets=("$@")
[ $# -gt 0 ] || targets=(linux/amd64 linux/arm64 darwin/arm64)

stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
mkdir -p dist
for target in "${targets[@]}"; do
	name="lanternhold-$version-${target/\//-}"
	mkdir "$stage/$name"
	CGO_ENABLED=0 GOOS=${target%/*} GOARCH=${target#*/} \
		go build -trimpath -ldflags "-X main.version=$version" -o "$stage/$name/lanternhold" ./cmd/lanternhold
	cp -R README.md CHANGELOG.md LICENSE docs deploy examples journal "$stage/$name"
	tar -C "$stage" -czf "dist/$name.tar.gz" "$name"
	echo "dist/$name.tar.gz"
done
(cd dist && sha256sum ./*.tar.gz >SHA256SUMS)
