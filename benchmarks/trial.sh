#!/usr/bin/env bash
# trial.sh MODE "BENCH FLAGS" RATE:KNOB=1,KNOB=2 ...: one cluster, with other switches for each run.
cd "$(dirname "$0")/.." || exit
mode=$1 flags=$2 && shift 2
export KNOBS=${KNOBS:-$(mktemp)}
turns=("$@") i=0
set_knobs() { echo "${turns[i]#*:}" | tr , ' ' >"$KNOBS"; }
set_knobs
# shellcheck disable=SC2086
exec 3< <(exec setsid benchmarks/run.sh "$mode" $flags --rate "$(IFS=,; echo "${turns[*]%%:*}")" 2>&1)
group=$!
while read -r line; do
	if [[ $line == [0-9]*/s:* ]]; then
		echo "${turns[i]} $(sed -E 's/^[^ ]* //; s/; (history|reads) p99.*//; s/p50 //; s/, [0-9]+ MiB//; s/\(p99[^)]*\)//g; s/ 0 rejected,//; s/ ms//g; s/the generator was //; s/slow seconds //; s/ CPU each//; s/windows waited/w/; s/ at p99//; s/told to try again/503/; s/acknowledged/ack/' <<<"$line")"
		i=$((i + 1)) && set_knobs
		((i < ${#turns[@]})) || break
	elif [[ $line != node\ * && $line != The\ token* && $line != imported* && $line != preloaded* ]]; then
		echo "$line"
	fi
done <&3
kill -- "-$group"
sleep 1
