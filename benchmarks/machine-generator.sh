# shellcheck shell=bash disable=SC2154
# A generator's side of each step of machines.sh, which sources this.

site=(--api "$(urls http "$api_port")" --largest-site "$SHARE" --population "$STATE/population" --witnesses $((32 * ${#hosts[@]})) --reads 70)

generate() {
	"$lanternhold" bench --json --parts "${#hosts[@]}" --part $((index - 1)) --duration "${length}s" --as-proxy --connection "${connection:-proxied}" \
		--rate "$(tr , '\n' <<<"$rates" | awk -v scale="${RATE_SCALE:-1}" '{ print $1 * scale / 3 }' | paste -sd,)" "$@" \
		2>&1 >"$RESULTS/$step.json" | tee "$RESULTS/$step.txt" | cut -c1-420
}

# against_cluster spreads the announces over all nodes that are ready.
against_cluster() {
	generate --announce "$(urls "${scheme:-http}" "${port:-$plain_port}")" --follow-readyz --pool $((3000 / ${#hosts[@]})) "${site[@]}" "$@"
}

# A generator with a node of its own stands for a load balancer, and costs the network least.
against_own_node() { generate --announce "http://${hosts[index - 1]}:$plain_port" --pool 3000 "$@"; }

case $step in
load)
	for host in "${hosts[@]}"; do until curl -sf -o /dev/null "http://$host:$api_port/readyz"; do sleep 0.2; done; done
	length=5 against_own_node "${site[@]}"
	;;
storm) against_cluster --start-at "$begin" --storm-peers 60000 --storm-join 20s ;;
seedbox) against_cluster --start-at "$begin" --disturb reboot ;;
backup)
	if ((index == 1)); then
		at 5 && TIMEFORMAT='the backup took %1R s' && time nice "$lanternhold" backup --api "$(urls http "$api_port")" "$STATE/backup" 2>&1 | tail -1
		du -m "$STATE/backup" && rm "$STATE/backup"
	fi &
	against_cluster --start-at "$begin"
	wait
	;;
restart | dead | return | peak) against_cluster --start-at "$begin" ;;
https) scheme=https port=$tls_port connection=new against_cluster --start-at "$begin" --no-resume --no-hybrid ;;
ceiling) against_own_node --start-at "$begin" "${site[@]}" ;;
bare) sleep 2 && against_own_node --start-at "$begin" --peers $((10000 * ${#hosts[@]})) --members 10000 ;;
esac
