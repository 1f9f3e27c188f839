#!/usr/bin/env bash
# Measures what a continuous backup costs one node that holds every shard, and how long its restore takes.
#
#   benchmarks/backup.sh [BENCH FLAGS]
#
# Runs alternate between a paused follower and a running one. The node is then killed under load, and restored.
# The node and the restore take NODE_CORES, and the generator and the follower LOAD_CORES.
set -euo pipefail
cd "$(dirname "$0")/.."
: "${NODE_CORES:=0-3}" "${LOAD_CORES:=4-7}" "${RATE:=14000}" "${PAIRS:=3}" "${RUN:=15s}"

work=$(mktemp -d "${TMPDIR:-/var/tmp}/lanternhold-bench.XXXXXX")
trap 'jobs -p | xargs -r kill -CONT; jobs -p | xargs -r kill; wait; rm -rf "$work"' EXIT
program=$work/lanternhold
go build -o "$program" ./cmd/lanternhold

described() { sed -nE "s/.*\"$1\": *\"?([^\",]+).*/\1/p" "$work/cluster/cluster.json"; }
await() { until "$@" &>/dev/null; do kill -0 "$up"; sleep 0.1; done; }
after_run() { await awk -v n="$1" '/^[0-9]+\/s/ { runs++ } END { exit runs < n }' "$work/runs"; }
peak() { awk '/^VmHWM/ { print int($2 / 1024), "MiB"; alive = 1 } END { exit !alive }' "/proc/$1/status" 2>/dev/null; }
restore() {
	taskset -c "$NODE_CORES" "$program" restore "$work/backup" --identity "$work/key" --dir "$work/cluster" --nodes 1 &
	local pid=$! held=unknown now
	while now=$(peak "$pid"); do held=$now && sleep 0.1; done
	wait "$pid"
	echo "-- restore held at most $held"
}
start_cluster() {
	taskset -c "$NODE_CORES" "$program" up --dir "$work/cluster" --nodes 1 >/dev/null &
	up=$!
	await test -f "$work/cluster/cluster.json"
}

start_cluster
rates=$(for _ in $(seq 200); do echo "$RATE"; done | paste -sd,)
taskset -c "$LOAD_CORES" "$program" bench --cluster "$work/cluster/cluster.json" --duration "$RUN" --rate "$rates" "$@" > >(tee "$work/runs") &
generator=$!
after_run 1
echo '-- the first base is taken'
taskset -c "$LOAD_CORES" "$program" backup --follow "$work/backup" --recipient "$("$program" keygen "$work/key")" \
	--api "$(described api_url)" --token "$(described token)" 2> >(tee "$work/log") &
follower=$!
await grep 'a base is complete' "$work/log"
run=$(($(grep -c '^[0-9]*/s' "$work/runs") + 1))
for _ in $(seq "$PAIRS"); do
	after_run $((run++)) && kill -STOP "$follower" && echo '-- without the follower'
	after_run $((run++)) && kill -CONT "$follower" && echo '-- it catches up'
	after_run $((run++)) && echo '-- with the follower'
done
after_run "$run" && sleep 3.5
kill -KILL "$(described pid)" "$generator"
date -u '+-- killed at %T.%3N'
awk '{ printf "-- the follower has used %.1f s of CPU\n", ($14 + $15) / 100 }' "/proc/$follower/stat"
echo "-- the follower held at most $(peak "$follower")"
kill "$follower" "$up"
wait "$follower" "$up"
rm -r "$work/cluster"
du -sh "$work"/backup/{bases,log}
TIMEFORMAT='-- restore took %1R s, and %1U + %1S s of CPU'
time restore
TIMEFORMAT='-- the node served %1R s after its start' && time start_cluster
echo "-- the node held at most $(peak "$(described pid)")"
