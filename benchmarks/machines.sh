#!/usr/bin/env bash
# Measures the largest site on separate machines: one for each node, and as many generators.
# journal/largest-site-on-machines.md has the figures.
#
#   benchmarks/machines.sh kit [INIT FLAGS]             once, anywhere: writes KIT, to be copied to all machines
#   benchmarks/machines.sh node|generator INDEX STEP    on all machines at the same moment, with INDEX from 1
#
# The steps, of which load comes first:
#   load      found the cluster, and load SHARE of the largest site
#   storm     14,000 announces a second, while 60,000 peers join one torrent
#   seedbox   the same rate, and a host restarts 950,000 peers in a minute
#   backup    the same rate, and a backup
#   restart   the same rate, and the last node is killed and started at once
#   dead      50,000 a second, twice; the last node is killed in the first run, and stays dead
#   https     from 5,000 to 14,000 a second with full handshakes
#   return    14,000 a second, and the last node starts again
#   peak      50,000 a second. Cut the nodes' power meanwhile, and give them the step boot.
#   ceiling   each of RATES for 15 s
#   bare      the same against a bare handler, once the nodes have been stopped
#   memory    a node's memory, with a profile of its heap
#   boot      start a node as after a reboot
#
# Rates are for three nodes, and grow with their number. NODES lists the nodes' hosts, with commas between them, and
# GENERATORS is the network that they trust as a proxy. PROGRAMS is a folder with builds of cmd/lanternhold and
# benchmarks/baseline. STATE gets a node's data or a generator's population, and RESULTS the logs, profiles and reports,
# which benchmarks/merge adds up. BUDGET is a node's memory_budget.
set -euo pipefail

: "${NODES:?}" "${KIT:?}" "${PROGRAMS:?}" "${SHARE:=1}" "${RATES:=20000,35000,50000,65000,80000,95000}" "${PORT:=7000}"
IFS=, read -ra hosts <<<"$NODES"
lanternhold=$PROGRAMS/lanternhold
tls_port=$((PORT + 1)) api_port=$((PORT + 2)) plain_port=$((PORT + 4))

if [[ ${1:-} == kit ]]; then
	pair=$(mktemp -d)
	openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=bench -keyout "$pair/key" -out "$pair/cert" \
		-addext "subjectAltName=$(printf '%s\n' "${hosts[@]}" | sed -E 's/^[0-9.]+$/IP:&/; t; s/^/DNS:/' | paste -sd,)" 2>/dev/null
	"$lanternhold" init --dir "$KIT" --tls-cert-file "$pair/cert" --tls-key-file "$pair/key" --trusted-proxies "${GENERATORS:?}" \
		--announce-port $tls_port --api-port $api_port --peer-port $((PORT + 3)) --plain-port $plain_port \
		--torrent-shards $((4 * ${#hosts[@]})) --member-shards $((${#hosts[@]} > 4 ? ${#hosts[@]} : 4)) "${@:2}" "${hosts[@]}" >/dev/null
	rm -r "$pair"
	exit
fi
if (($# != 3)); then
	sed -n '2,26s/^# \?//p' "$0" >&2
	exit 2
fi

: "${STATE:?}" "${RESULTS:?}"
role=$1 index=$2 step=$3
mkdir -p "$STATE" "$RESULTS"
LANTERNHOLD_TOKEN=$(<"$KIT/token") SSL_CERT_FILE=$KIT/node-1/fullchain.pem
export LANTERNHOLD_TOKEN SSL_CERT_FILE

# The generators begin this long after the step, which leaves them time to read their populations.
begin=$((EPOCHSECONDS + ${LEAD_SEC:-8}))
rest=2 # between two runs, as in the generator
rates=14000 length=40
case $step in
seedbox) length=60 ;;
backup) length=80 ;;
dead) rates=50000,50000 length=30 ;;
https) rates=5000,7000,10000,14000 length=10 ;;
return) length=60 ;;
peak) rates=50000 length=60 ;;
ceiling | bare) rates=$RATES length=15 ;;
esac
length=${LENGTH_SEC:-$length}

at() { sleep "$(awk -v t="$((begin + $1))" -v now="$EPOCHREALTIME" 'BEGIN { print (t > now ? t - now : 0) }')"; }
urls() { printf "$1://%s:$2\n" "${hosts[@]}" | paste -sd,; }

# shellcheck source=benchmarks/machine-node.sh
. "$(dirname "$0")/machine-$role.sh"
