# shellcheck shell=bash disable=SC2154 # run.sh sources this, and sets the variables
# Three nodes behind COUNT front-end nodes that serve TLS. Each of those takes FRONT_CORES cores, after the nodes'.

count=${1:?give the number of front-end nodes}
: "${FRONT_CORES:=2}" "${FRONT_PORT:=7200}"
next_core=$((FIRST_CORE + 3 * CORES))
urls=()

make_certificate
start_cluster
for ((front = 0; front < count; front++)); do
	listen=127.0.0.1:$((FRONT_PORT + 2 * front)) monitor=127.0.0.1:$((FRONT_PORT + 2 * front + 1))
	token=$("$work/lanternhold" front-end add "front$front" --config "$work/cluster/node-1/node.toml" | grep -o 'lh_[^ ]*')
	taskset -c "$next_core-$((next_core + FRONT_CORES - 1))" "$work/lanternhold" front-end-node --token "$token" \
		--nodes "$(described peer_addr | paste -sd,)" --listen "$listen" --monitor "$monitor" \
		--tls-cert-file "$work/cert.pem" --tls-key-file "$work/key.pem" &
	started+=($!) urls+=("https://$listen")
	next_core=$((next_core + FRONT_CORES))
	await curl -sf "http://$monitor/readyz"
done
# A generator whose cores begin right after the nodes' leaves those to the front-end nodes.
LOAD_CORES=${LOAD_CORES/#$((FIRST_CORE + 3 * CORES))-/$next_core-}
sleep 5 # for the leaders to spread out

echo "The processor time below is that of the three nodes, without the front-end nodes."
bench --cluster "$work/cluster/cluster.json" --announce "$(IFS=,; echo "${urls[*]}")" --no-resume --no-hybrid --no-resend "${@:2}"
