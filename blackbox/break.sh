#!/usr/bin/env bash
# Breaks the node on this machine, as root, and journals each fault for `blackbox check`.
# For test machines only: it deletes the node's data, fills its disk and sets its clock.
#
#   break.sh STEP...
#
#   BINARY    the lanternhold to run
#   CONFIG    the node's node.toml, with `token` beside it
#   STORE     its data_dir
#   API       its API's URL
#   NODE      its number, from 0, in the order given to `blackbox run`
#   LOGS      a folder for faults.jsonl, node.log and the node's pid
#   LENGTH    how many seconds a sickness or a wrong clock lasts (20)
set -euo pipefail
: "${BINARY:?}" "${CONFIG:?}" "${STORE:?}" "${API:?}" "${NODE:?}" "${LOGS:?}" "${LENGTH:=20}"

now() { date +%s%6N; }

start() {
	"$BINARY" node --config "$CONFIG" >>"$LOGS/node.log" 2>&1 &
	echo $! >"$LOGS/pid"
}

running() { grep -qs '^State:.[^Z]' "/proc/$(cat "$LOGS/pid")"/task/*/status; }

signal() { kill "-$1" "$(cat "$LOGS/pid")"; }

end() {
	if running; then signal "$1"; fi
	while running; do sleep 0.02; done
}

# A reboot empties memory, and with it the node's proof that its disk is current.
forget_proof() { rm -rf "/dev/shm/lanternhold-$(id -u)"; }

status() { curl -sf -m 2 -H "Authorization: Bearer $(cat "$(dirname "$CONFIG")/token")" "$API/v1/cluster"; }

# The promises cover one lost disk at a time, so each loss waits for the last to be mended.
await_replicated() {
	local began=$SECONDS
	until [[ $(status) == *'"fully_replicated":true'* ]]; do
		if ((SECONDS - began > 180)); then
			echo "not fully replicated after 3 minutes: $(status)" >&2
			exit 1
		fi
		sleep 0.1
	done
}

keep_disk() {
	rm -rf "$STORE.old"
	cp -a "$STORE" "$STORE.old"
	# Or a later power cut would damage the copy, which is a second lost disk.
	sync -f "$STORE.old"
}

old_disk() {
	rm -rf "$STORE"
	mv "$STORE.old" "$STORE"
}

full_disk() {
	local filler=$STORE.filler
	fallocate -l $(($(df --output=avail -B1 "$STORE" | tail -1) - 1048576)) "$filler.1" || true
	cat /dev/zero >"$filler.2" 2>/dev/null || true
	# The log reuses its files and frees snapshots, so take what comes free too.
	for _ in $(seq $((LENGTH * 2))); do
		cat /dev/zero >>"$filler.2" 2>/dev/null || sleep 0.5
	done
	rm -f "$filler".*
}

skew() {
	date -s "$1 seconds" >/dev/null
	sleep "$LENGTH"
	date -s "$((-$1)) seconds" >/dev/null
}

busy() {
	local loops=()
	for _ in {1..32}; do
		timeout "$LENGTH" sh -c 'while :; do :; done' &
		loops+=($!)
	done
	wait "${loops[@]}" || true
}

step() {
	case $1 in
	kill) end KILL && sleep 1.5 && start ;;
	term) end TERM && start ;;
	pause) signal STOP && sleep 2.5 && signal CONT ;;
	stutter) for _ in $(seq $((LENGTH / 2))); do signal STOP && sleep 0.3 && signal CONT && sleep 1.7; done ;;
	busy) busy ;;
	keep-disk) end KILL && keep_disk && start ;;
	old-disk) end KILL && old_disk && start ;;
	old-disk-reboot) end KILL && old_disk && forget_proof && start ;;
	empty-disk) end KILL && rm -rf "$STORE" && start ;;
	full-disk) full_disk ;;
	clock-ahead) skew 3600 ;;
	clock-behind) skew -3600 ;;
	clock-fast) skew 15 ;;
	*) echo "unknown step: $1" >&2 && exit 2 ;;
	esac
}

for name in "$@"; do
	case $name in
	# Parts of faults that span machines, or come from outside. Their caller journals them.
	start) start ;;
	stop) end KILL ;;
	boot) forget_proof && start ;;
	put-old) old_disk ;;
	put-empty) rm -rf "$STORE" ;;
	await) await_replicated ;;
	*)
		await_replicated
		from=$(now)
		step "$name"
		to=$(now)
		case $name in
		clock-* | stutter | busy | full-disk) state=sick ;;
		*) state=down ;;
		esac
		echo "{\"kind\":\"$name\",\"from\":$from,\"to\":$to,\"$state\":[$NODE]}" >>"$LOGS/faults.jsonl"
		await_replicated
		echo "$name: fully replicated $((($(now) - to) / 1000)) ms after its end"
		;;
	esac
done
