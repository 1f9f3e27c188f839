#!/usr/bin/env bash
# Runs the switches of internal/node/memory.go in turn. Each call prints the next part of the results.
cd "$(dirname "$0")/.."; W=/tmp/trial; old=$PWD/../start/lanternhold
short() { sed -E 's/; (history|scrapes|reports) p99 [0-9.]+ ms//g; s/; windows waited [0-9.]+ s//; s/ ms//g; s/ µs CPU each/us/; s/slow seconds /s/; s/the generator was behind by/gen/;s/acknowledged/ack/;s/told to try again/503/; s/, [0-9]+ rejected//'; }
profile() { c=$(ls $1/*/cluster/cluster.json); u=$(grep -o '"api_url": *"[^"]*' $c | head -1| cut -d'"' -f4); t=$(grep -o '"token": *"[^"]*' $c | cut -d'"' -f4)
	curl -s -H "Authorization: Bearer $t" "$u/debug/pprof/heap" -o $1.heap
	curl -s -H "Authorization: Bearer $t" "$u/debug/pprof/allocs?seconds=15" -o $1.allocs &
	curl -s -H "Authorization: Bearer $t" "$u/debug/pprof/profile?seconds=15" -o $1.cpu; }
turns() { # NAME MODE FLAGS VARIANT:RATE...
	name=$1 mode=$2 flags=$3; shift 3; export TMPDIR=$W/$name LANTERNHOLD_TRIAL=$W/$name.switch; mkdir -p $TMPDIR
	rates=$(printf '%s\n' "$@" | cut -d: -f2 | paste -sd,); warm=
	GODEBUG=gctrace=1 timeout 330 benchmarks/run.sh $mode $flags --rate $rates 2>$W/$name.err | while read -r line; do
		if [[ $line == warmed* ]]; then warm=1; profile $TMPDIR >/dev/null & elif [[ $warm && $line =~ ^[0-9]+/s ]]; then echo "${1%:*} $line"; shift; (($#)) || cp $W/$name.err $W/$name.gc
		elif [[ $line != [0-9]* ]]; then echo "${line:0:60}"; fi
		[[ -z $warm ]] || echo "$1" >$LANTERNHOLD_TRIAL
	done | short >$W/$name.out; }
top() { go tool pprof -top "${@:3}" -nodecount=$2 $W/$1 2>/dev/null | sed -E 's#github.com/[a-z]+/##; s#lanternhold/internal/##; s#crypto/internal/fips140/##; s/\[go.shape.*//; s/runtime\./r./' | awk '/Total|total/{print;next} /%/{print $1,$4,substr($6,1,44)}'; }
if [[ ! -d $W ]]; then
	mkdir $W; T="--duration 9s --no-resume --no-hybrid --no-resend"
	CORES=2 LOAD_CORES=6-15 turns tls tls "$T --warm-up 45s" as:9000 as:9000 far:9000 fartick:9000 off:9000 as:11000 far:11000 fartick:11000 off:11000 fars16:11000 fars1:11000 hugefar:11000 hugefar:11000 hugefar:12500 hugefar:44000 &
	export CORES=2 FIRST_CORE=16 LOAD_CORES=22-31
	turns nginx nginx "$T --warm-up 1s" n:9000 n:11000 n:12500 n:14000
	turns beside cluster "--duration 15s --warm-up 40s --disturb none,announces,scrapes,none,import" as:20000 as:20000 as:20000 as:20000 as:20000
	wait; export CORES=3 FIRST_CORE=0 LOAD_CORES=9-15
	SERVER=$old turns old cluster "--duration 9s --warm-up 60s" as:50000 as:50000 as:50000 as:50000 as:50000 as:50000 as:50000 &
	FIRST_CORE=16 LOAD_CORES=25-31 turns new cluster "--duration 9s --warm-up 60s" as:50000 as:50000 far:50000 fartick:50000 as:50000 tick:50000 off:50000
	wait
	{ lscpu | grep 'CPU family'; for n in tls nginx beside old new; do echo "== $n"; cat $W/$n.out; grep -v '^gc ' $W/$n.err | tail -1 | cut -c1-150; grep -E '^gc .* [23] P' $W/$n.gc | tail -7 | head -2; done
	for n in tls old new; do echo "== $n cpu"; top $n.cpu 130 -cum; done
	echo == flat; top tls.cpu 30; top new.cpu 30
	for n in tls new old; do echo "== $n allocs"; top $n.allocs 25; done; echo == live; top new.heap 15 -sample_index=inuse_objects; top new.heap 15;  top old.heap 8 -sample_index=inuse_objects; } >$W/all
	split -C 1950 -d $W/all $W/part
fi
part=$(ls $W/part* 2>/dev/null | head -1); [[ -z $part ]] || { cat $part; rm $part; }
