#!/usr/bin/env bash
# Offers announces over HTTPS, each on a new connection, to NODES nodes that are dealt to three zones 30 ms apart.
# After a warm-up it makes six runs of RUN seconds. Just before the second ends, the nodes in LOST fall silent. So with runs of 20 s
# the third holds the time until they count as dead, and the fourth any rebuild. They return as the fifth begins: they go on,
# or with RETURN=restart start again. Only the other nodes are asked.
#
#   benchmarks/zones.sh [BENCH FLAGS]                          a zone is lost
#   NODES=7 REPLICAS=5 LOST="1 2" benchmarks/zones.sh          two of five replicas are lost
#
# CORES gives each node so many cores, from FIRST_CORE on, and half as many to those in LOST. The generator takes LOAD_CORES, or the rest.
# SERVER and BENCH name builds of lanternhold for the nodes and for the generator, and DELAY one of benchmarks/delay.
# It needs Linux, root, iproute2 and openssl, and stays in namespaces of its own.
set -euo pipefail
cd "$(dirname "$0")/.."
: "${NODES:=6}" "${REPLICAS:=3}" "${LOST:=1 4}" "${LINKS:=1-2=30ms 1-3=30ms 2-3=30ms}" "${RATE:=19000}" "${PEERS:=10000000}"
: "${RUN:=20}" "${RETURN:=resume}" "${FIRST_CORE:=0}"
# Short periods make windows finalize during the runs, but peers that are not asked in time expire.
: "${WINDOW:=30s}" "${INTERVAL:=30s}"

if [[ -z ${INSIDE:-} ]]; then
	# When this shell ends, so does every process in the new namespaces.
	INSIDE=1 exec unshare --net --pid --fork --kill-child --mount-proc "$0" "$@"
fi
mount -t tmpfs none /run
echo 10000 65000 >/proc/sys/net/ipv4/ip_local_port_range
dir=$(mktemp -d "${TMPDIR:-/var/tmp}/lanternhold-zones.XXXXXX")
trap 'kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$dir"' EXIT
[[ ${SERVER:-} && ${BENCH:-} && ${DELAY:-} ]] || go build -o "$dir" ./cmd/lanternhold ./benchmarks/delay
: "${SERVER:=$dir/lanternhold}" "${BENCH:=$dir/lanternhold}" "${DELAY:=$dir/delay}"

load_cores=$(awk '/^Cpus_allowed_list/ { print $2 }' /proc/self/status) cores=()
if [[ -n ${CORES:-} ]]; then
	next=$FIRST_CORE
	for ((n = 1; n <= NODES; n++)); do
		[[ " $LOST " == *" $n "* ]] && count=$(((CORES + 1) / 2)) || count=$CORES
		cores[n]=$next-$((next + count - 1)) next=$((next + count))
	done
	load_cores=$next-$(($(nproc) - 1))
fi
load_cores=${LOAD_CORES:-$load_cores}

# shellcheck disable=SC2086 # LINKS is a list of words
taskset -c "$load_cores" "$DELAY" $LINKS &
until [[ $(ip -o link | grep -c ': site') == 3 ]]; do sleep 0.1; done
ip link add name clients up address 02:00:00:00:00:01 type bridge
ip addr add 10.98.0.100/24 dev clients
for zone in site{1,2,3}; do
	ip netns add "$zone"
	ip link set "$zone" netns "$zone"
	ip link add name "to-$zone" up master clients type veth peer name eth0 netns "$zone"
	for device in lo eth0 "$zone"; do ip -n "$zone" link set "$device" txqueuelen 10000 up; done
done

zones=() hosts=() names=() announce=() api=() measured=()
for ((n = 1; n <= NODES; n++)); do
	zone=$(((n - 1) % 3 + 1))
	zones[n]=site$zone hosts[n]=10.99.$n.$zone names[n]=IP:10.98.0.$n
	[[ " $LOST " == *" $n "* ]] || announce+=("https://10.98.0.$n:7001") api+=("http://10.98.0.$n:7002")
done
commas() { (IFS=, && echo "$*"); }
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=bench -addext "subjectAltName=$(commas "${names[@]}")" \
	-keyout "$dir/key.pem" -out "$dir/cert.pem" 2>/dev/null
"$SERVER" init --dir "$dir/kit" --data-dir data --window "$WINDOW" --interval "$INTERVAL" --zones "$(commas "${zones[@]}")" --replicas "$REPLICAS" "${hosts[@]}" >/dev/null
start_node() {
	ip netns exec "${zones[$1]}" taskset -c "${cores[$1]:-$load_cores}" "$SERVER" node --config "$dir/kit/node-$1/node.toml" 2>>"$dir/node$1.log" &
	pids[$1]=$!
}
for ((n = 1; n <= NODES; n++)); do
	config=$dir/kit/node-$n/node.toml
	ip -n "${zones[n]}" addr add "${hosts[n]}/16" dev "${zones[n]}"
	ip -n "${zones[n]}" addr add "10.98.0.$n/24" dev eth0
	sed -i -E "s#':7003'#'${hosts[n]}:7003'#; s#':(700[12])'#'10.98.0.$n:\1'#; /^\[announce\]/,/^\[api\]/ s#^tls_(cert|key)_file.*#tls_\1_file = '$dir/\1.pem'#" "$config"
	"$SERVER" found --config "$config" >/dev/null
	start_node "$n"
	[[ " $LOST " == *" $n "* ]] || measured+=("${pids[n]}")
done
LANTERNHOLD_TOKEN=$(<"$dir/kit/token")
export LANTERNHOLD_TOKEN SSL_CERT_FILE=$dir/cert.pem
until curl -sf --noproxy '*' "${api[0]}/readyz" >/dev/null; do sleep 0.2; done

taskset -c "$load_cores" "$BENCH" bench --api "$(commas "${api[@]}")" --announce "$(commas "${announce[@]}")" --pid "$(commas "${measured[@]}")" \
	--peers "$PEERS" --members "${MEMBERS:-$((PEERS / 25))}" --torrents $((PEERS / 15)) --rate "$RATE,$RATE,$RATE,$RATE,$RATE,$RATE" --warm-up "${RUN}s" --duration "${RUN}s" "$@" > >(tee "$dir/runs") &
generator=$!
await_runs() {
	until (($(sed -n '/^warmed up/,$p' "$dir/runs" 2>/dev/null | grep -c '^[0-9]*/s') >= $1)); do
		kill -0 "$generator"
		sleep 0.1
	done
}
await_runs 1
sleep $((RUN - 3))
# A paused process closes no connection, so the others learn nothing but its silence.
for n in $LOST; do kill -STOP "${pids[n]}"; done
await_runs 4
sleep 0.5
for n in $LOST; do
	if [[ $RETURN == restart ]]; then
		kill -KILL "${pids[n]}"
		wait "${pids[n]}" 2>/dev/null || true
		start_node "$n"
	else
		kill -CONT "${pids[n]}"
	fi
done
wait "$generator"
"$SERVER" cluster status --api "${api[0]}" | sed '/^shard/,$d'
[[ -z ${VERBOSE:-} ]] || cat "$dir"/node?.log
