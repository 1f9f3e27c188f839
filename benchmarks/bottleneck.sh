#!/usr/bin/env bash
# Plays a storm against three nodes whose links carry only PACKETS_PER_SEC each, in and out together,
# and narrows those links to SQUEEZE_PERCENT of that for SQUEEZE_SEC once all peers have joined.
# It prints how announces fared over time, and how often the nodes lost each other.
#
#   benchmarks/bottleneck.sh [FLAGS OF lanternhold swarm]
#
# It needs Linux, root, iproute2 and python3, takes three minutes, and stays in namespaces of its own.
set -euo pipefail

: "${LANTERNHOLD:=lanternhold}" "${SWARM:=$LANTERNHOLD}"
: "${PEERS:=15000}" "${PACKETS_PER_SEC:=20000}" "${SQUEEZE_PERCENT:=50}" "${SQUEEZE_SEC:=15}"
: "${QUEUE_PACKETS:=1000}" # what waits at a full link; more is dropped
: "${OWN_PATH:=}"          # if set, traffic between the nodes goes around the bottleneck
machines=8
packet_bytes=1000 # a smaller packet is charged as much as this

if [[ -z ${INSIDE:-} ]]; then
	# When this shell ends, so does every process in the new namespaces.
	INSIDE=1 exec unshare --net --pid --fork --kill-child --mount-proc "$0" "$@"
fi
mount -t tmpfs none /run
dir=${KEEP_DIR:-$(mktemp -d)}
[[ -n ${KEEP_DIR:-} ]] || trap 'rm -rf "$dir"' EXIT

limit_links() {
	for n in 1 2 3; do
		tc qdisc replace dev "narrow$n" root handle 1: tbf rate "$(($1 * packet_bytes))bps" mpu $packet_bytes burst 100k limit "$QUEUE_PACKETS"
		# Once it has this child, the limit above counts packets.
		tc qdisc replace dev "narrow$n" parent 1:1 handle 2: pfifo limit "$QUEUE_PACKETS"
	done
}

ip link set lo up
ip link add name switch type bridge
ip link set switch up
for ((i = 1; i <= machines; i++)); do ip addr add "10.99.1.$i/16" dev switch; done
for n in 1 2 3; do
	ip netns add "node$n"
	ip link add name "port$n" type veth peer name eth0 netns "node$n"
	ip link set "port$n" master switch up
	ip -n "node$n" addr add "10.99.0.$n/16" dev eth0
	ip -n "node$n" link set eth0 up
	ip -n "node$n" link set lo up
	ip link add name "narrow$n" txqueuelen 1000 up type ifb
	tc qdisc add dev "port$n" clsact
	for direction in ingress egress; do
		[[ -z $OWN_PATH ]] ||
			tc filter add dev "port$n" $direction protocol ip prio 1 u32 match ip src 10.99.0.0/24 match ip dst 10.99.0.0/24 classid 1:1
		tc filter add dev "port$n" $direction protocol ip prio 2 u32 match u32 0 0 action mirred egress redirect dev "narrow$n"
	done
done
limit_links "$PACKETS_PER_SEC"

"$LANTERNHOLD" init --dir "$dir/kit" --data-dir data --window 20s --interval 20s 10.99.0.{1,2,3} >/dev/null
for n in 1 2 3; do
	"$LANTERNHOLD" found --config "$dir/kit/node-$n/node.toml" >/dev/null
	GOMAXPROCS=2 ip netns exec "node$n" "$LANTERNHOLD" node --config "$dir/kit/node-$n/node.toml" 2>"$dir/node$n.log" &
done
LANTERNHOLD_TOKEN=$(<"$dir/kit/token")
export LANTERNHOLD_TOKEN
urls() { echo "http://10.99.0.1:$1,http://10.99.0.2:$1,http://10.99.0.3:$1"; }

# The plan's first third has no storm, so its clock starts 50 s in the past. Peers join from 60 to 120 s.
start=$(($(date +%s) - 50))
players=()
for ((i = 0; i < machines; i++)); do
	GOMAXPROCS=2 "$SWARM" swarm --api "$(urls 7002)" --announce "$(urls "${ANNOUNCE_PORT:-7001}")" --dir "$dir/records" \
		--machines $machines --index $i --listen "10.99.1.$((i + 1)):0" --start "$(date -u -d "@$start" +%FT%TZ)" --duration 3m \
		--members "$PEERS" --old-torrents 0 --seeds-per-member 0 --releases 0 \
		--storm-peers "$PEERS" --storm-bytes 16384 --storm-announce-every 3s "$@" >"$dir/swarm$i.log" 2>&1 &
	players+=($!)
done
sleep $((start + 125 - $(date +%s)))
limit_links $((PACKETS_PER_SEC * SQUEEZE_PERCENT / 100))
sleep "$SQUEEZE_SEC"
limit_links "$PACKETS_PER_SEC"
wait "${players[@]}"

sleep 5 # for the last claims to reach their members
echo "Links between nodes went silent $(cat "$dir"/node?.log | grep -c 'went silent') times."
"$SWARM" swarm compare --api "$(urls 7002)" --dir "$dir/records" --timeline
