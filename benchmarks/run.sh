#!/usr/bin/env bash
# Measures one server on pinned cores. docs/performance.md explains the figures.
#
#   benchmarks/run.sh ratios                   Lanternhold, PostgreSQL and the bare handler in turn
#   benchmarks/run.sh https                    Lanternhold and nginx in turn, with full handshakes
#   benchmarks/run.sh cluster [BENCH FLAGS]    three nodes
#   benchmarks/run.sh degraded [BENCH FLAGS]   three nodes, one of them dead
#   benchmarks/run.sh tls [BENCH FLAGS]        three nodes that serve announces over TLS
#   benchmarks/run.sh tls-degraded [BENCH FLAGS]   the same with the third node dead, and full handshakes
#   benchmarks/run.sh tls-flood RATE FLOOD     the same at RATE a node, while the first is twice offered FLOOD
#   benchmarks/run.sh front-ends COUNT [BENCH FLAGS]   three nodes behind front-end nodes of FRONT_CORES each, with full handshakes
#   benchmarks/run.sh upkeep [BENCH FLAGS]     three nodes; then times replay, backup and a restart
#   benchmarks/run.sh aged [BENCH FLAGS]       three nodes with 10 million records; a backup, restarts and an import beside the runs
#   benchmarks/run.sh postgres [BENCH FLAGS]   a primary, a synchronous standby and a front end
#   benchmarks/run.sh nginx [BENCH FLAGS]      a fixed string over TLS, on all the servers' cores
#   benchmarks/run.sh fasthttp|nethttp|port [BENCH FLAGS]   a bare handler on one node's cores
#
# Needs Linux, taskset, openssl and, for the baselines, Debian's postgresql and nginx. The servers take
# 3 x CORES cores from FIRST_CORE on, and the generator takes the rest. KEY=rsa gives TLS an RSA-2048
# certificate in place of P-256. SERVER names another build of lanternhold to run as the nodes, and BENCH one to run
# as the generator. PROFILES names a folder for the nodes' profiles.
set -euo pipefail
cd "$(dirname "$0")/.."

: "${CORES:=4}" "${FIRST_CORE:=0}" "${KILL_NODE:=1}" "${KEY:=ecdsa}"
# Short periods make windows finalize during a benchmark of a few minutes.
: "${UP_FLAGS:=--window 15s --interval 30s}"
: "${LOAD_CORES:=$((FIRST_CORE + 3 * CORES))-$(($(nproc) - 1))}"
all_server_cores="$FIRST_CORE-$((FIRST_CORE + 3 * CORES - 1))"
baseline_addr=127.0.0.1:${BASELINE_PORT:-7100}

work=$(mktemp -d "${TMPDIR:-/var/tmp}/lanternhold-bench.XXXXXX")
started=()
finish() {
	((${#started[@]} == 0)) || kill -INT "${started[@]}" 2>/dev/null || true
	((${#started[@]} == 0)) || kill "${started[@]}" 2>/dev/null || true
	wait
	rm -rf "$work"
}
trap finish EXIT

node_cores() { echo "$((FIRST_CORE + $1 * CORES))-$((FIRST_CORE + ($1 + 1) * CORES - 1))"; }
bench() {
	local window=()
	# A search holds a baseline for as long as it holds the cluster.
	if [[ $* == *--search* && $UP_FLAGS =~ --window[\ =]([^\ ]+) ]]; then window=(--window "${BASH_REMATCH[1]}"); fi
	taskset -c "$LOAD_CORES" "$work/lanternhold" bench ${PROFILES:+--profiles "$PROFILES"} "${window[@]}" "$@"
}

# await waits for a command to succeed, as long as the last server started is alive.
await() {
	until "$@" &>/dev/null; do
		kill -0 "${started[-1]}"
		sleep 0.1
	done
}

start_cluster() {
	# shellcheck disable=SC2086 # UP_FLAGS is a list of words
	GOMAXPROCS=$CORES "${SERVER:-$work/lanternhold}" up --dir "$work/cluster" $UP_FLAGS >&2 &
	started+=($!)
	await test -f "$work/cluster/cluster.json"
	mapfile -t pids < <(described pid)
	for node in 0 1 2; do taskset -a -c -p "$(node_cores $node)" "${pids[node]}" >/dev/null; done
}

stop_cluster() {
	kill "${started[-1]}"
	wait "${started[-1]}"
	unset 'started[-1]'
	rm "$work/cluster/cluster.json"
}

# start_edited_cluster applies a command of sed to each node's settings for announces.
start_edited_cluster() {
	start_cluster
	stop_cluster
	find "$work/cluster" -name '*.toml' -exec sed -i -E "/^\[announce\]/,/^\[api\]/ $1" {} +
	start_cluster
}

start_cluster_for() { # BENCH FLAGS
	if [[ $* == *proxied* ]]; then
		start_edited_cluster "s#^trusted_proxies.*#trusted_proxies = ['127.0.0.2']#"
	else
		start_cluster
	fi
}

described() { sed -nE "s/.*\"$1\": *\"?([^\",]+).*/\1/p" "$work/cluster/cluster.json"; }

resident() { awk '/^VmRSS/ { now = $2 } /^VmHWM/ { peak = $2 } END { printf "resident %d MiB, at most %d\n", now / 1024, peak / 1024 }' "/proc/$1/status"; }

replicated() { curl -sf "$1/readyz" && curl -sf -H "Authorization: Bearer $LANTERNHOLD_TOKEN" "$1/v1/cluster" | grep -q '"fully_replicated": *true'; }

start_baseline() { # CORES SERVER [FLAGS]
	go build -o "$work/baseline" ./benchmarks/baseline
	taskset -c "$1" "$work/baseline" -listen "$baseline_addr" -server "${@:2}" &
	started+=($!)
	await bash -c ": </dev/tcp/${baseline_addr/://}"
}

# The three PostgreSQL-side programs share all the servers' cores, which suits them
# better than a third each.
start_postgres() {
	local bin as=()
	bin=$(find /usr/lib/postgresql -name initdb -printf '%h\n' | sort -V | tail -1)
	mkdir "$work/pg"
	if ((EUID == 0)); then
		chmod 755 "$work" && chown postgres "$work/pg"
		as=(setpriv --reuid postgres --regid postgres --init-groups)
	fi
	as=(env -C "$work/pg" taskset -c "$all_server_cores" "${as[@]}")
	"${as[@]}" "$bin/initdb" -A trust -U bench primary >/dev/null
	cat >>"$work/pg/primary/postgresql.conf" <<-CONF
		listen_addresses = ''
		unix_socket_directories = '$work/pg'
		max_connections = 200
		shared_buffers = 2GB
		max_wal_size = 8GB
		synchronous_standby_names = '*'
		log_min_messages = panic
	CONF
	"${as[@]}" "$bin/postgres" -D primary -p 5501 &
	started+=($!)
	await "$bin/pg_isready" -h "$work/pg" -p 5501 -U bench -d postgres
	"${as[@]}" "$bin/pg_basebackup" -h "$work/pg" -p 5501 -U bench -D standby -R -c fast
	"${as[@]}" "$bin/postgres" -D standby -p 5502 &
	started+=($!)
	start_baseline "$all_server_cores" postgres -database "host=$work/pg port=5501 user=bench dbname=postgres pool_max_conns=128"
}

make_certificate() {
	local key=(ec -pkeyopt ec_paramgen_curve:P-256)
	[[ $KEY != rsa ]] || key=(rsa:2048)
	openssl req -x509 -newkey "${key[@]}" -nodes -subj /CN=bench -addext subjectAltName=IP:127.0.0.1 \
		-keyout "$work/key.pem" -out "$work/cert.pem" 2>/dev/null
	export SSL_CERT_FILE=$work/cert.pem
}

# elections_won prints each live node's address and count.
elections_won() {
	for api in $(described api_url); do
		{ curl -s -H "Authorization: Bearer $(described token)" "$api/metrics" || true; } | awk -v api="$api" '/^lanternhold_.*elections_won/ { print api, $2 }'
	done
}

report_elections() {
	elections_won | awk 'FILENAME != "-" { before[$1] = $2; next } { won += $2 - before[$1] } END { print won + 0, "elections" }' "$work/elections" -
}

start_tls_cluster() {
	make_certificate
	start_edited_cluster "s#^tls_(cert|key)_file.*#tls_\1_file = '$work/\1.pem'#"
	mapfile -t announce < <(described announce_url | sed 's/^http:/https:/')
	sleep 5 # for the leaders to spread out
	elections_won >"$work/elections"
}

start_nginx() {
	cat >"$work/nginx.conf" <<-CONF
		daemon off;
		error_log stderr emerg;
		pid $work/nginx.pid;
		worker_processes $((3 * CORES));
		worker_rlimit_nofile $(ulimit -Hn);
		events { worker_connections 8192; }
		http {
			access_log off;
			server {
				listen $baseline_addr ssl reuseport deferred backlog=4096;
				ssl_protocols TLSv1.3;
				ssl_certificate $work/cert.pem;
				ssl_certificate_key $work/key.pem;
				return 200 "d8:completei0e10:incompletei0e8:intervali1800e5:peers282:$(printf 'peer06%.0s' {1..47})e";
			}
		}
	CONF
	PATH=$PATH:/usr/sbin taskset -c "$all_server_cores" nginx -e stderr -p "$work" -c nginx.conf &
	started+=($!)
	await bash -c ": </dev/tcp/${baseline_addr/://}"
}

sustained() { sed -nE 's|^sustained ([0-9]+)/s.*|\1|p' "$1"; }

bench_baseline() { bench --announce "${scheme:-http}://$baseline_addr" --pid "$(IFS=,; echo "${started[*]}")" "$@"; }

mode=${1:-ratios}
shift || true
if [[ -v BENCH ]]; then ln -s "$(realpath "$BENCH")" "$work/lanternhold"; else go build -o "$work/lanternhold" ./cmd/lanternhold; fi
[[ ! -v PROFILES ]] || mkdir -p "$PROFILES"
case $mode in
ratios)
	benchmarks/run.sh cluster --search --rate 80000 --warm-up 90s --herd 1.3 "$@" | tee "$work/ours"
	benchmarks/run.sh postgres --search --rate 20000 "$@" | tee "$work/theirs"
	read -r ours ours_cpu < <(sed -nE 's|^sustained ([0-9]+)/s.*; ([0-9]+) µs.*|\1 \2|p' "$work/ours")
	theirs=$(sustained "$work/theirs")
	# CPU per announce falls with load, so the bare handler gets one node's share.
	benchmarks/run.sh fasthttp --peers 100000 --rate $((ours / 3)) | tee "$work/bare"
	bare_cpu=$(sed -nE 's|.*; ([0-9]+) µs.*|\1|p' "$work/bare")
	awk -v a="$ours" -v b="$theirs" -v c="$ours_cpu" -v d="$bare_cpu" 'BEGIN {
		printf "rate: %d/s against %d/s, %.2f times PostgreSQL\n", a, b, a / b
		printf "CPU: %d µs against %d µs, %.2f times the bare handler\n", c, d, c / d }'
	;;
https)
	full=(--search --rate 8000 --no-resume --no-hybrid --no-resend --herd 4 "$@")
	benchmarks/run.sh tls --warm-up 60s "${full[@]}" | tee "$work/ours"
	benchmarks/run.sh nginx "${full[@]}" | tee "$work/theirs"
	awk -v a="$(sustained "$work/ours")" -v b="$(sustained "$work/theirs")" 'BEGIN {
		printf "rate: %d/s against %d/s, %.2f times nginx\n", a, b, a / b }'
	;;
cluster)
	start_cluster_for "$@"
	bench --cluster "$work/cluster/cluster.json" "$@"
	;;
degraded)
	start_cluster_for "$@"
	kill -KILL "${pids[KILL_NODE - 1]}"
	bench --cluster "$work/cluster/cluster.json" "$@"
	;;
tls)
	start_tls_cluster
	bench --cluster "$work/cluster/cluster.json" --announce "$(IFS=,; echo "${announce[*]}")" "$@"
	report_elections
	;;
tls-degraded)
	start_tls_cluster
	kill -KILL "${pids[2]}"
	# Clients reach only the live nodes, as they would through a load balancer.
	bench --cluster "$work/cluster/cluster.json" --announce "${announce[0]},${announce[1]}" --no-resume --no-resend "$@"
	;;
tls-flood)
	start_tls_cluster
	each=(--cluster "$work/cluster/cluster.json" --parts 2 --start-at $(($(date +%s) + ${LOAD_SEC:-60})) --no-resume --no-hybrid --no-resend "${@:3}")
	bench "${each[@]}" --part 0 --announce "${announce[0]}" --rate "$1,$2,$1,$2" | sed 's/^/first node: /' &
	bench "${each[@]}" --part 1 --announce "${announce[1]},${announce[2]}" --rate "$(($1 * 2)),$(($1 * 2)),$(($1 * 2)),$(($1 * 2))" | sed 's/^/the others: /'
	wait $!
	report_elections
	;;
upkeep)
	start_cluster
	bench --cluster "$work/cluster/cluster.json" "$@"
	LANTERNHOLD_API=$(described api_url | paste -sd,) LANTERNHOLD_TOKEN=$(described token)
	export LANTERNHOLD_API LANTERNHOLD_TOKEN
	TIMEFORMAT='replay took %1R s' && time "$work/lanternhold" replay --all
	TIMEFORMAT='backup took %1R s' && time "$work/lanternhold" backup "$work/backup"
	du -sh "$work/backup" "$(described data_dir | head -1)"
	kill -KILL "${pids[@]}"
	stop_cluster
	TIMEFORMAT='all three were ready and replicated %1R s after kill -9' && time start_cluster
	;;
aged)
	# shellcheck source=benchmarks/aged.sh
	. benchmarks/aged.sh
	;;
front-ends)
	# shellcheck source=benchmarks/front-ends.sh
	. benchmarks/front-ends.sh
	;;
postgres)
	start_postgres
	bench_baseline "$@"
	;;
nginx)
	make_certificate
	start_nginx
	scheme=https bench_baseline --peers 100000 "$@"
	;;
fasthttp | nethttp | port)
	start_baseline "$(node_cores 0)" "$mode"
	bench_baseline "$@"
	;;
*)
	sed -n '2,21s/^# \?//p' "$0" >&2
	exit 2
	;;
esac
