# shellcheck shell=bash disable=SC2154
# A node's side of each step of machines.sh, which sources this.

config=$STATE/config/node.toml
is_last() { ((index == ${#hosts[@]})); }
ask() { curl -sf -m 120 -H "Authorization: Bearer $LANTERNHOLD_TOKEN" "http://${hosts[index - 1]}:$api_port$1"; }
pid() { cat "$RESULTS/pid"; }

launch() {
	"$@" >>"$RESULTS/node.log" 2>&1 </dev/null &
	echo $! >"$RESULTS/pid"
}

kill_node() {
	kill -KILL "$(pid)" || true
	while kill -0 "$(pid)" 2>/dev/null; do sleep 0.02; done
}

# start_node times a start, and profiles its first seconds.
start_node() {
	local began=$EPOCHREALTIME
	since() { awk -v a="$began" -v b="$EPOCHREALTIME" 'BEGIN { printf "%.1f", b - a }'; }
	launch "$lanternhold" node --config "$config"
	until ask /metrics >/dev/null; do kill -0 "$(pid)" && sleep 0.05; done
	ask '/debug/pprof/profile?seconds=8' >"$RESULTS/start-$step.pprof" &
	until ask /readyz >/dev/null; do kill -0 "$(pid)" && sleep 0.05; done
	local ready
	ready=$(since)
	until [[ $(ask /v1/cluster) =~ \"fully_replicated\":\ *true ]]; do kill -0 "$(pid)" && sleep 0.1; done
	echo "started at $began: ready after $ready s, and all replicated after $(since) s"
}

# ticks prints the machine's busy, idle and stolen time, and the node's with its children's.
ticks() {
	awk '/^cpu / { printf "%d %d %d ", $2 + $3 + $4 + $7 + $8, $5 + $6, $9 }' /proc/stat
	cat /proc/[0-9]*/stat 2>/dev/null | awk -v pid="$(pid)" '$1 == pid || $4 == pid { sum += $14 + $15 } END { print sum + 0 }' || true
}

resident() { awk '/^VmRSS/ { now = $2 } /^VmHWM/ { peak = $2 } END { printf "resident %d MiB, at most %d", now / 1024, peak / 1024 }' "/proc/$(pid)/status" 2>/dev/null || true; }
mebibytes() { awk -v name="$1" '$1 == name { printf "%d", $2 / 1048576 }' "$RESULTS/metrics-$step"; }

# observe says where each run's cores went. The first node also keeps a profile of it.
observe() {
	local run=0 rate before
	for rate in ${rates//,/ }; do
		at $((run * (length + rest)))
		run=$((run + 1)) before=$(ticks)
		((index > 1)) || ask "/debug/pprof/profile?seconds=$length" >"$RESULTS/cpu-$step-$run.pprof" &
		sleep "$length"
		echo "$before $(ticks)" | awk -v rate="$rate" -v ticks=$((100 * length)) -v memory="$(resident)" '{
			printf "%d/s: cores busy %.2f, idle %.2f, stolen %.2f, the node %.2f; %s\n", rate, ($5 - $1) / ticks, ($6 - $2) / ticks, ($7 - $3) / ticks, ($8 - $4) / ticks, memory }'
	done
	ask /metrics >"$RESULTS/metrics-$step" || true
}

memory() {
	ask '/debug/pprof/heap?gc=1' >"$RESULTS/heap-$step-$EPOCHSECONDS.pprof"
	ask /metrics >"$RESULTS/metrics-$step"
	echo "heap $(mebibytes go_memstats_heap_alloc_bytes) MiB, needed $(mebibytes lanternhold_memory_needed_bytes), $(resident)," \
		"$(grep '^lanternhold_memory_admission' "$RESULTS/metrics-$step"), disk $(du -sm "$STATE/data" 2>/dev/null | cut -f1) MiB"
}

case $step in
load)
	cp -r "$KIT/node-$index" "$STATE/config"
	sed -i "s#^data_dir.*#data_dir = '$STATE/data'#; s#listen = ':#listen = '${LISTEN:-}:#" "$config"
	[[ ! -v BUDGET ]] || sed -i "1i memory_budget = '$BUDGET'" "$config"
	"$lanternhold" found --config "$config" >/dev/null
	start_node
	;;
memory) memory ;;
boot)
	rm -r "/dev/shm/lanternhold-$EUID" # the marker that tells a restart from a reboot
	echo 1 >/proc/sys/vm/drop_caches
	start_node
	;;
restart)
	if is_last; then at 5 && kill_node && start_node && memory; else observe; fi
	;;
dead)
	if is_last; then at 10 && kill_node; else observe; fi
	;;
return)
	if is_last; then at 5 && start_node && memory; else observe; fi
	;;
bare)
	kill_node
	launch "$PROGRAMS/baseline" -server port -listen "${LISTEN:-}:$plain_port"
	observe
	sleep 15 # for the last replies
	kill_node
	;;
*) observe ;;
esac
