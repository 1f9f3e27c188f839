# shellcheck shell=bash disable=SC2154
# The aged mode of run.sh, which sources this. One cluster gets 10 million records, and then takes runs of
# one window each. A line that begins with "--" says what happens beside the runs that follow it.

rates() { for ((run = 0; run < $1; run++)); do echo "$2"; done; }

after_run() { await awk -v n="$1" '/^[0-9]+\/s/ { runs++ } END { exit runs < n }' "$work/runs"; }
before_run() { after_run $(($1 - 1)) && sleep 2 && echo "-- $2"; }
timed() { TIMEFORMAT="-- $1 took %1R s" && { time "${@:2}" >/dev/null 2>&3; } 3>&2 2>&1; }
client() { nice taskset -c "$LOAD_CORES" "${SERVER:-$work/lanternhold}" "$@"; }

kill_first_node() {
	mapfile -d '' -t command <"/proc/${pids[0]}/cmdline"
	kill -KILL "${pids[0]}"
}

start_first_node() {
	GOMAXPROCS=$CORES taskset -c "$(node_cores 0)" "${command[@]}" 2>/dev/null &
	pids[0]=$!
	started=("$!" "${started[@]}")
	timed 'from its start until replicated' await replicated "${LANTERNHOLD_API%%,*}"
}

tenfold_community() {
	awk 'BEGIN {
		for (n = 1; n <= 1500000; n++) printf "{\"type\":\"torrent\",\"info_hash\":\"%08x%032d\",\"size\":1000000000,\"piece_length\":1048576}\n", n * 1361, n
		for (n = 1; n <= 4000000; n++) printf "{\"type\":\"member\",\"id\":%d,\"passkey\":\"%08x%024d\"}\n", 1000000 + n, n * 521, n }'
}

start_cluster
LANTERNHOLD_API=$(described api_url | paste -sd,) LANTERNHOLD_TOKEN=$(described token)
export LANTERNHOLD_API LANTERNHOLD_TOKEN
tenfold_community >"$work/tenfold.jsonl"
bench --cluster "$work/cluster/cluster.json" --restarts 4 --follow-readyz --duration 15s \
	--rate "$({ rates 8 20000; rates 5 1100; rates 6 20000; } | paste -sd,)" "$@" | tee "$work/runs" &
started+=($!)

before_run 3 'a backup'
timed 'the backup' client backup "$work/backup"
rm "$work/backup"
after_run 6
echo '-- node 1 is killed'
kill_first_node
before_run 8 'node 1 returns'
start_first_node
after_run 12
for pid in "${pids[@]}"; do echo "-- $(resident "$pid")"; done
kill_first_node
echo '-- node 1 is restarted'
sleep 1
start_first_node
before_run 14 'a tenfold import'
timed 'the import' client import "$work/tenfold.jsonl"
wait "${started[-1]}"
unset 'started[-1]'
