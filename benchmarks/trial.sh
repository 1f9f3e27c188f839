#!/usr/bin/env bash
# trial.sh MODE "BENCH FLAGS" RATE:KNOB=1,KNOB=2 ...: one cluster, with other switches for each run.
cd "$(dirname "$0")/.." || exit
mode=$1 flags=$2 && shift 2
export KNOBS=${KNOBS:-$(mktemp)}
turns=("$@") i=0
set_knobs() { echo "${turns[i]#*:}" | tr , ' ' >"$KNOBS"; }
set_knobs
# shellcheck disable=SC2086
benchmarks/run.sh "$mode" $flags --rate "$(IFS=,; echo "${turns[*]%%:*}")" 2>&1 | while read -r line; do
	if [[ $line == [0-9]*/s:* ]]; then
		echo "${turns[i]} $(sed -E 's/^[^ ]* //; s/; (history|reads) p99.*//; s/ ms//g; s/the generator was //; s/slow seconds //' <<<"$line")"
		i=$((i + 1)) && set_knobs
	elif [[ $line != node\ * && $line != The\ token* ]]; then
		echo "$line"
	fi
done
