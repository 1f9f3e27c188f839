#!/usr/bin/env bash
# Each call plays the next pair of trials, side by side on 32 cores.
cd "$(dirname "$0")/.." || exit
n=$(cat ../turn 2>/dev/null || echo 0) && echo $((n + 1)) >../turn
F="--no-resume --no-hybrid --no-resend --duration 9s" R=10500
a() { CORES=2 LOAD_CORES=6-15 benchmarks/trial.sh "$1" "$F" "${@:2}" >../a & }
b() { CORES=2 FIRST_CORE=16 LOAD_CORES=22-31 benchmarks/trial.sh "$1" "$F" "${@:2}" >../b & }
: >../a; : >../b
B=cpolicy=3,pslice=500
case $n in
0) lscpu | grep -E 'CPU family|Model:'; a nginx 9500: 10500: 11500: 12500: 13500: 11500: 12500:; b tls 8000: 9500: 9500: 10500: 11500: 11500: ;;
1) a tls $R: $R:cnice=5 $R:$B $R:yield=1 $R: $R:press=0; b tls $R: $R:yield=1 $R: $R:cnice=5 $R:$B $R:every=4 ;;
2) a tls $R:huge=1 $R: $R:cnice=5 $R:$B $R:every=4 $R:pnice=2; b tls $R:garbage=350 $R:garbage=350 $R:garbage=350,$B $R:garbage=350,every=16 $R:garbage=350,nap=500 $R:garbage=350,pnice=2 ;;
3) SERVER=$PWD/../start/lh a tls 8000: 8000: 9500: 9500: $R: $R:; b nginx 9500: 10500: 11500: 12500: 13500: 11500: 12500: ;;
4) benchmarks/trial.sh tls "--no-resume --no-hybrid --connection mixed --storm-peers 60000 --storm-join 10s --duration 20s --kill-after 10s" 20000: 20000:$B 20000:cnice=5 >../a ;;
5) a tls $R:huge=1 $R:pslice=500 $R:pslice=500,cslice=500 $R:press=100 $R:cnice=2 42000:; b tls $R:ballast=8 $R:press=0 $R:nap=2000 $R:pslice=500,pnice=2 $R:$B 42000:cnice=5 ;;
esac
wait
cat ../a; echo; cat ../b
