# shellcheck shell=bash
# One queue of steps. Each declares its cores, and is pinned to as many that no other step has. Nothing is retried.

titles=() wants=() needs=() commands=()

# step CORES TITLE COMMAND... adds a step. It waits for the step whose title is in $after, if that is set.
step() {
	wants+=("$1") titles+=("$2") needs+=("${after:-}") commands+=("$(printf '%q ' "${@:3}")")
}

# own_cores prints the numbers of the cores that this process may use.
own_cores() {
	local range
	for range in $(taskset -pc $BASHPID | sed 's/.*: //; s/,/ /g'); do
		seq "${range%-*}" "${range#*-}"
	done
}

# run_step FOLDER NUMBER CORES leaves a step's output, and then its status, in the folder.
run_step() {
	local status=0 TIMEFORMAT="(it took %0R s on cores ${3// /,}, with %0U + %0S s of processor time)"
	taskset -pc "${3// /,}" $BASHPID >/dev/null
	# In the background, because the shell would otherwise ignore failures inside a command whose status is tested.
	time {
		(eval "${commands[$2]}") &
		wait $! || status=$?
	}
	echo $status >"$1/ending-$2"
	mv "$1/ending-$2" "$1/status-$2"
}

# run_queue FOLDER starts the steps in their order, so the longest should come first. A step that waits for another
# is passed over. One that waits for cores is not, or smaller ones would keep it waiting to the end.
run_queue() {
	local n count total free
	local -A held=() ended=() process=()
	mapfile -t free < <(own_cores)
	total=${#free[@]}
	while ((${#ended[@]} < ${#titles[@]})); do
		for n in "${!titles[@]}"; do
			if [[ -v process[$n] || -n ${needs[n]} && ! -v ended[${needs[n]}] ]]; then
				continue
			fi
			count=$((wants[n] < total ? wants[n] : total))
			((count <= ${#free[@]})) || break
			held[$n]=${free[*]:0:count} free=("${free[@]:count}")
			echo "-- at $SECONDS s: ${titles[n]}"
			run_step "$1" "$n" "${held[$n]}" >"$1/step-$n" 2>&1 </dev/null &
			process[$n]=$!
		done
		if ((${#held[@]} == 0)); then
			echo "the remaining steps wait for one that does not exist" >&2
			return 1
		fi
		sleep 0.5
		for n in "${!held[@]}"; do
			if [[ -e $1/status-$n ]] || ! kill -0 "${process[$n]}" 2>/dev/null; then
				read -ra free <<<"${free[*]} ${held[$n]}"
				unset "held[$n]"
				ended[${titles[n]}]=1
				finish_step "$1" "$n"
			fi
		done
	done
}

# finish_step FOLDER NUMBER prints a step's output, and keeps that of a failed one for report.
finish_step() {
	if [[ -e $1/status-$2 && $(<"$1/status-$2") == 0 ]]; then
		echo "== ${titles[$2]}"
	else
		echo "== FAILED: ${titles[$2]}" | tee -a "$1/failures" "$1/summary"
		awk -f .ci/summarize.awk <(git grep -nE '\.(Log|Skip)f?\(' -- '*.go') "$1/step-$2" >>"$1/summary"
		grep -Ev 'level=(INFO|WARN)|^(ok|\?) ' "$1/step-$2" | cut -c-500 >>"$1/failures" || true
	fi
	cat "$1/step-$2"
}

# report FOLDER fails if a step has, and repeats why without the nodes' logs. Its last 5,500 bytes
# have the assertions, as far as they fit, and then the names of the steps and tests.
report() {
	if [[ -e $1/failures ]]; then
		cat "$1/failures"
		echo "==== What failed, and why"
		awk -v share=$((4000 / $(grep -c '^==' "$1/summary"))) \
			'/^==/ { room = share } room > 0 { print substr($0, 1, room); room -= length + 1 }' "$1/summary"
		echo "==== What failed"
		awk '/^==/ || $2 == "FAIL:" && $3 !~ /\// { if ((used += length + 1) < 1400) print }' "$1/summary"
		return 1
	fi >&2
	echo "All ${#titles[@]} steps passed in $SECONDS s."
}
