#!/usr/bin/env bash
# Each call plays the next pair of trials, side by side on 32 cores.
cd "$(dirname "$0")/.." || exit
n=$(cat ../turn 2>/dev/null || echo 0) && echo $((n + 1)) >../turn
F="--no-resume --no-hybrid --no-resend --duration 9s" R=$(cat ../rate 2>/dev/null || echo 9000)
H=$((R * 108 / 100)) L=$((R * 92 / 100))
a() { CORES=2 LOAD_CORES=6-15 benchmarks/trial.sh "$1" "$F" "${@:2}" >../a & }
b() { CORES=2 FIRST_CORE=16 LOAD_CORES=22-31 benchmarks/trial.sh "$1" "$F" "${@:2}" >../b & }
: >../a; : >../b
S=pslack=500,cslack=1000
case $n in
0) lscpu | grep -E 'CPU family|Model:' | tr -d ' '; a nginx 9000: 11000: 8500: 9500: 11000:
	FIRST_CORE=16 LOAD_CORES=22-31 LOAD_SEC=28 timeout -s KILL 72 benchmarks/sites.sh --peers 400000 --duration 26s 2>&1 | grep -vE '^(imported|$|node|[123] |The|As)' | sed -E 's/slow seconds [^;]*//g; s/; reads.*//; s/; storm/\nstorm/' >../b; wait
	cat ../a | sed -nE 's/^11000.* ([0-9]+) µs.*/\1/p' | awk '{s+=$1} END {printf "%d\n", 0.87*6e6/(s/NR)}' >../rate ;;
1) a tls $R: $R: $R:$S $R: $R:$S $H:$S $L:$S; b tls $R:child=0 $R: $R:ysleep=30 $R:slice=700 $R:slice=700,ysleep=30 $H: $L: ;;
2) a tls $R:$S $R:$S,pslice=500 $R:$S,every=4 $R:$S,fresh=8 $R:$S,pnice=2 $R:$S,nap=1000 $R:$S,press=500; b nginx $R: $R: $L: $L: $H: $R: $L: $R: $H: $L: ;;
3) a tls $R:child=0 $R:procs=3,pslack=500 $R:procs=3,pslack=500,ysleep=30 $R:procs=2,fresh=8 $R:huge=1 $R: $R:fresh=100
	b tls $R:$S $R:$S,garbage=250 $R:$S,garbage=250 $R:$S,procs=1 $R:$S,procs=2,huge=1 $R:$S,fresh=100 $((4 * R)):$S ;;
4) benchmarks/trial.sh tls "--no-resume --no-hybrid --connection mixed --storm-peers 60000 --storm-join 8s --duration 14s --kill-after 7s" 20000:$S 20000:$S 17000:$S | sed 's/.*storm://' >../a ;;
5) benchmarks/trial.sh tls "--no-resume --no-hybrid --connection mixed --storm-peers 60000 --storm-join 8s --duration 14s --kill-after 7s" 20000:child=0 20000: 17000: | sed 's/.*storm://' >../a ;;
esac
wait
cat ../a; echo; cat ../b
