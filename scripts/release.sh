#!/usr/bin/env bash
# Builds release archives and their checksums in dist/.
# Usage: [AWS_LC=FOLDER] scripts/release.sh [OS/ARCH ...]
#
# With AWS_LC, this Linux machine's own archive also gets lanternhold-aws-lc, whose TLS handshakes are cheaper.
# The folder holds an installed AWS-LC: include, lib with the static libraries, LICENSE and NOTICE.
set -euo pipefail
cd "$(dirname "$0")/.."

version=$(git describe --tags --always --dirty 2>/dev/null || echo unknown)
targets=("$@")
[ $# -gt 0 ] || targets=(linux/amd64 linux/arm64 darwin/arm64)

if [ -n "${AWS_LC:-}" ]; then
	for file in include/openssl/ssl.h lib/libssl.a lib/libcrypto.a LICENSE NOTICE; do
		[ -f "$AWS_LC/$file" ] || { echo "AWS_LC: $AWS_LC has no $file" >&2 && exit 2; }
	done
	native=linux/$(go env GOHOSTARCH)
	[[ $(go env GOHOSTOS) == linux && " ${targets[*]} " == *" $native "* ]] || { echo "AWS_LC: needs Linux, and the target $native" >&2 && exit 2; }
fi

stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
mkdir -p dist
for target in "${targets[@]}"; do
	name="lanternhold-$version-${target/\//-}"
	mkdir "$stage/$name"
	CGO_ENABLED=0 GOOS=${target%/*} GOARCH=${target#*/} \
		go build -trimpath -ldflags "-X main.version=$version" -o "$stage/$name/lanternhold" ./cmd/lanternhold
	if [ "$target" = "${native:-}" ]; then
		CGO_ENABLED=1 CGO_CFLAGS="-O2 -I$AWS_LC/include" CGO_LDFLAGS="-L$AWS_LC/lib -lssl -lcrypto -lstdc++" \
			go build -trimpath -tags libssl,netgo,osusergo -ldflags "-X main.version=$version+aws-lc -extldflags -static" \
			-o "$stage/$name/lanternhold-aws-lc" ./cmd/lanternhold
		cat "$AWS_LC/NOTICE" "$AWS_LC/LICENSE" >"$stage/$name/LICENSE-aws-lc"
	fi
	cp -R README.md CHANGELOG.md LICENSE docs deploy examples journal "$stage/$name"
	tar -C "$stage" -czf "dist/$name.tar.gz" "$name"
	echo "dist/$name.tar.gz"
done
(cd dist && sha256sum ./*.tar.gz >SHA256SUMS)
