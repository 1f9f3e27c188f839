#!/usr/bin/env bash
# Plays a storm of 15,000 announces a second against three sites, 20, 50 and 80 ms apart. After 15 s,
# site DOWN falls silent. Each of the other two has a generator beside it.
#
#   benchmarks/sites.sh [BENCH FLAGS]
#
# By default the middle site goes, so that the two that remain are 80 ms apart.
# It needs Linux, root and iproute2, and stays in namespaces of its own.
set -euo pipefail
cd "$(dirname "$0")/.."
: "${DOWN:=1}" "${LINKS:=1-2=20ms 1-3=50ms 2-3=80ms}" "${CORES:=2}" "${FIRST_CORE:=0}"
: "${LOAD_SEC:=90}" # for importing the community and starting its peers

if [[ -z ${INSIDE:-} ]]; then
	# When this shell ends, so does every process in the new namespaces.
	INSIDE=1 exec unshare --net --pid --fork --kill-child --mount-proc "$0" "$@"
fi
mount -t tmpfs none /run
echo 10000 65000 >/proc/sys/net/ipv4/ip_local_port_range
dir=$(mktemp -d "${TMPDIR:-/var/tmp}/lanternhold-sites.XXXXXX")
trap 'kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$dir"' EXIT
go build -o "$dir" ./cmd/lanternhold ./benchmarks/delay
: "${SERVER:=$dir/lanternhold}" "${LOAD_CORES:=$((FIRST_CORE + 3 * CORES))-$(($(nproc) - 1))}"

# shellcheck disable=SC2086 # LINKS is a list of words
taskset -c "$LOAD_CORES" "$dir/delay" $LINKS &
until [[ $(ip -o link | grep -c ': site') == 3 ]]; do sleep 0.1; done
"$SERVER" init --dir "$dir/kit" --data-dir data --window 30s --interval 30s 10.99.0.{1,2,3} >/dev/null
up=()
for n in 1 2 3; do
	ip netns add "node$n"
	ip link set "site$n" netns "node$n"
	ip -n "node$n" addr add "10.99.0.$n/24" dev "site$n"
	ip -n "node$n" link set "site$n" txqueuelen 10000 up
	ip link add name "clients$n" up type veth peer name eth0 netns "node$n"
	ip addr add "10.99.$n.2/24" dev "clients$n"
	ip -n "node$n" addr add "10.99.$n.1/24" dev eth0
	ip -n "node$n" link set eth0 up
	"$SERVER" found --config "$dir/kit/node-$n/node.toml" >/dev/null
	first=$((FIRST_CORE + (n - 1) * CORES))
	ip netns exec "node$n" taskset -c "$first-$((first + CORES - 1))" "$SERVER" node --config "$dir/kit/node-$n/node.toml" 2>"$dir/node$n.log" &
	[[ $n == "$DOWN" ]] || up+=("10.99.$n.1")
done
LANTERNHOLD_TOKEN=$(<"$dir/kit/token")
export LANTERNHOLD_TOKEN
until curl -sf --noproxy '*' "http://${up[0]}:7002/readyz" >/dev/null; do sleep 0.2; done

# One generator would run out of descriptors during an election.
start=$(($(date +%s) + LOAD_SEC))
generators=()
for part in 0 1; do
	taskset -c "$LOAD_CORES" "$dir/lanternhold" bench --api "http://${up[part]}:7002" --announce "http://${up[part]}:7001" \
		--parts 2 --part $part --start-at $start --members 40000 --connection keep-alive \
		--rate 7500 --storm-peers 60000 --storm-join 10s --duration 40s "$@" &
	generators+=($!)
done
sleep $((LOAD_SEC + 15))
ip -n "node$DOWN" link set "site$DOWN" down
for generator in "${generators[@]}"; do wait "$generator"; done
[[ -z ${VERBOSE:-} ]] || cat "$dir"/node?.log
