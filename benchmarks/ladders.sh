#!/usr/bin/env bash
# Offers each named load at a few fixed rates, on a new cluster, and prints a line for each rate and the check of totals.
# A rate lasts one window, so it includes a finalization. docs/performance.md explains the figures.
#
#   benchmarks/ladders.sh LOAD[=RATE,...]...
#
#   plain      2 million peers, and a new connection for each announce
#   deaf       the same from clients that echo no tracker id
#   postgres   the same to PostgreSQL with a synchronous standby
#   hot        nine tenths to one torrent of 200,000 peers, over a proxy's kept connections
#   https      full handshakes with X25519 on two live nodes
#   hybrid     the same with the ML-KEM hybrid
#   storm      60,000 peers join one torrent over HTTPS, and its shard's leader is killed
#
# Two loads joined by + run side by side, each on half of the cores. The variables of run.sh apply, so
# SERVER and BENCH compare two builds under one generator. It needs jq, and 32 cores as it is.
set -euo pipefail
cd "$(dirname "$0")/.."
export CORES=${CORES:-4}

# shellcheck disable=SC2016 # the variables are jq's
summary='
	def refused: if .acknowledged < .count then " refused \(.count - .acknowledged)" else "" end;
	def killed: if .apart_from_kill then " silent \(.silence_ms) max \(.max_ms | round) otherwise p99 \(.apart_from_kill.p99_ms | round)" else "" end;
	def traffic: "p50 \(.p50_ms | round) p99 \(.p99_ms | round)\(killed)\(refused)";
	(.runs[] | "\($load) \(.rate)/s: \(.announces | traffic)\(if .storm then ", torrent \(.storm | traffic)" else "" end) ms, " +
		"\(.cpu_us_per_announce | round) us, \(.resident_mib) MiB, reads \(.calls.reads.p99_ms // 0 | round), " +
		"lag \(.finalization_lag_sec | round), late \(.generator_behind.p99_ms | round)"),
	(.totals // empty | "\($load): \(.wrong) wrong totals, \(.convicted) convicted")'

ladder() { # LOAD[=RATES] FIRST_CORE LAST_CORE
	local load=${1%=*} live=3 rates flags
	case $load in
	plain) rates=110000,130000,150000 flags=(cluster --warm-up 29s) ;;
	deaf) rates=90000,110000,130000 flags=(cluster --warm-up 29s --deaf-percent 100) ;;
	postgres) rates=20000,24000,28000 flags=(postgres --warm-up 14s) ;;
	hot) rates=44500,55600,66700 flags=(cluster --warm-up 44s --peers 100000 --torrents 8000 --storm-peers 200000 --storm-join 5s --connection proxied) ;;
	https) rates=10000,12000,14000 live=2 flags=(tls-degraded --warm-up 29s --no-hybrid) ;;
	hybrid) rates=8000,10000,12000 live=2 flags=(tls-degraded --warm-up 29s) ;;
	storm) rates=20000 flags=(tls --no-resume --no-hybrid --connection mixed --storm-peers 60000 --storm-join 8s --kill-after 8s) ;;
	*)
		sed -n '2,16s/^# \?//p' benchmarks/ladders.sh >&2
		return 2
		;;
	esac
	[[ $1 != *=* ]] || rates=${1#*=}
	FIRST_CORE=$2 LOAD_CORES=$(($2 + live * CORES))-$3 benchmarks/run.sh "${flags[@]}" --duration 15s --rate "$rates" --json |
		grep '^{' | jq -r --arg load "$load" "$summary"
}

cores=$(nproc)
failed=0
for loads in "${@:-help}"; do
	if [[ $loads == *+* ]]; then
		ladder "${loads%+*}" 0 $((cores / 2 - 1)) &
		ladder "${loads#*+}" $((cores / 2)) $((cores - 1)) || failed=1
		wait $! || failed=1
	else
		ladder "$loads" 0 $((cores - 1)) || failed=1
	fi
done
exit $failed
