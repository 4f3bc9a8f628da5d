#!/usr/bin/env bash
# Runs one machine's part of a benchmark on several machines, which need only a copy of this tree and of bin/.
#
#   scripts/machines.sh STEP [ARGUMENT...]
#
# On the workstation, before the tree is copied:
#   prepare HOSTS [INIT_FLAG...]   builds the programs, and writes a test deployment to DEPLOYMENT_FILE
# On each of the three or more HOSTS:
#   produce HOST                   produces EPOCHS epochs alone, keeps them, and prints their last root
#   start-chain HOST               starts a new run: the rollup node on a copy of the kept chain, and the executor
#   start-arbiter HOST             starts the other services, upon which the kept epochs are sealed at once
#   freeze-leaders HOST            after 2 s, freezes the replica if it led, and the executor if it had jobs
# On each worker's machine:
#   start-worker [FLAG...]         starts an empty worker now
#   start-worker-late [FLAG...]    the same, once an executor has pending work
#   freeze-worker, resume-worker   freezes the worker, so that its connections stay open and silent, or resumes it
# On a further machine:
#   wait-for-data WORKER_COUNT     waits until the executors and that many workers have fetched what they should
#   attack [RUN_FLAG...]           bonds the agents, and attacks the pending epochs. Call it together with start-arbiter
# On any machine:
#   wait-for-block NUMBER          waits until the first rollup node has that block
#   stop                           kills what this script has started there
#
# EPOCHS (default 8) and DEPLOYMENT_FILE (default bin/deployment.tar) must be equal on all machines. With EPOCHS=0 nothing
# is produced beforehand: the chain runs at the rate of --epoch-interval, and attack measures its next epoch.
# A run replaces RUN_DIRECTORY, whereas CHAIN_DIRECTORY is kept.
# LOG_DIRECTORY gets the logs and the report. The metrics ports are open, so use a private network. All ports lie
# between 7400 and 7601. It needs Linux and curl.
set -euo pipefail
cd "$(dirname "$0")/.."
PATH=$PWD/bin:$PATH

epoch_count=${EPOCHS:-8}
deployment_file=${DEPLOYMENT_FILE:-bin/deployment.tar}
run_directory=${RUN_DIRECTORY:-/var/tmp/arbiter-run}
kept_chain=${CHAIN_DIRECTORY:-/var/tmp/arbiter-chains}/epochs-$epoch_count
log_directory=${LOG_DIRECTORY:-$run_directory/logs}
deployment=$run_directory/deployment

exit_with_error() {
	echo "$0: $1" >&2
	exit 1
}

get_setting() { arbiter list-settings "$1" | sed -n "s/^$2=//p"; }

# get_metrics_url DIRECTORY prints the URL of an instance in hosts/HOST.
get_metrics_url() {
	local address
	address=$(get_setting "$1/config.toml" metrics_listen)
	echo "http://$(basename "$(dirname "$1")"):${address##*:}/metrics"
}

# has_metric URL NAME CONDITION succeeds if a metric's value meets an awk condition, such as '> 0'.
has_metric() {
	curl -sf --noproxy '*' --max-time 2 "$1" | awk "\$1 == \"$2\" && \$2 $3 { found = 1 } END { exit !found }"
}

# start_process NAME COMMAND... starts a process group that outlasts this script.
start_process() {
	setsid "${@:2}" >>"$log_directory/$1.log" 2>&1 </dev/null &
	echo "$! $1" >>"$run_directory/process-groups"
}

# signal_process SIGNAL NAME signals the process group that start_process has started under NAME.
signal_process() {
	kill "-$1" -- "-$(awk -v name="$2" '$2 == name { print $1 }' "$run_directory/process-groups")"
	echo "$(date +%T.%3N) sent $1 to $2"
}

stop_processes() {
	if [[ ! -e $run_directory/process-groups ]]; then return; fi
	while read -r group _; do
		# The group's ID may have been reused since the process ended.
		if grep -qsF "$run_directory" "/proc/$group/cmdline"; then kill -KILL -- "-$group"; fi
	done <"$run_directory/process-groups"
	rm "$run_directory/process-groups"
	sleep 1
}

unpack_deployment() {
	stop_processes
	rm -rf "$deployment"
	mkdir -p "$deployment" "$log_directory"
	tar -xf "$deployment_file" -C "$deployment"
}

prepare_deployment() {
	local directory
	directory=$(mktemp -d)
	go build -o bin/ ./cmd/arbiter ./cmd/arbiter-bench
	ARBITER_WINDOW=60s ARBITER_EPOCH_INTERVAL=0s arbiter init --dir "$directory" --hosts "$@"
	touch "$directory/no-real-funds"
	sed -i "s/^metrics_listen = '127.0.0.1/metrics_listen = '/" "$directory"/hosts/*/{executor,node,rollup}-*/config.toml
	sed -i "s/^data_listen = .*/data_listen = ':7600'/; s/^metrics_listen = .*/metrics_listen = ':7601'/" \
		"$directory/worker/config.toml"
	tar -cf "$deployment_file" -C "$directory" .
	rm -r "$directory"
}

# unpack_host HOST sets rollup to the directory of that host's rollup node.
unpack_host() {
	unpack_deployment
	rollup=$(echo "$deployment/hosts/$1"/rollup-*)
	[[ -d $rollup ]] || exit_with_error "the deployment has no rollup node on $1"
	sed -i "s/^epoch_limit = .*/epoch_limit = $epoch_count/" "$rollup/config.toml"
}

# The blocks depend only on the configuration, so every host produces the same chain.
produce_chain() {
	if [[ ! -e $kept_chain/root ]]; then
		unpack_host "$1"
		local last_block process_id request
		last_block=$((epoch_count * $(sed -n 's/^blocks_per_epoch = //p' "$rollup/genesis.toml")))
		sed -i '/^\[sequencer\]/,$d' "$rollup/config.toml"
		start_process production arbiter rollup --config "$rollup/config.toml"
		process_id=$!
		until has_metric "$(get_metrics_url "$rollup")" arbiter_rollup_head_block ">= $last_block"; do
			kill -0 "$process_id" || exit_with_error "$(tail -n 3 "$log_directory/production.log")"
			sleep 1
		done
		printf -v request '{"jsonrpc": "2.0", "id": 1, "method": "optimism_outputAtBlock", "params": ["0x%x"]}' $last_block
		curl -sSf --noproxy '*' -H 'Content-Type: application/json' -d "$request" \
			"http://$1:$(get_setting "$rollup/config.toml" rpc_listen | sed 's/.*://')" |
			grep -o '"outputRoot":"[^"]*"' >"$run_directory/root"
		kill "$process_id"
		wait "$process_id"
		rm -rf "$kept_chain"
		mkdir -p "$kept_chain"
		mv "$rollup/data/chain" "$run_directory/root" "$kept_chain/"
	fi
	echo "$(cat "$kept_chain/root") $(du -sh "$kept_chain")"
}

start_chain() {
	unpack_host "$1"
	if ((epoch_count > 0)); then
		[[ -e $kept_chain/root ]] || exit_with_error "$kept_chain is absent: run the step produce"
		mkdir -p "$rollup/data"
		cp -a "$kept_chain/chain" "$rollup/data/"
		sync -f "$run_directory"
	fi
	for directory in "$deployment/hosts/$1"/{rollup,executor}-*; do
		name=${directory##*/}
		start_process "$name" arbiter "${name%-*}" --config "$directory/config.toml"
	done
}

start_arbiter() {
	sync -f "$run_directory" # At the chain's real rate, the caches would have reached the disk long before.
	for directory in "$deployment/hosts/$1"/*-*; do
		name=${directory##*/}
		if [[ $name == rollup-* || $name == executor-* ]]; then continue; fi
		# An agent exits until it has its bond.
		start_process "$name" bash -c 'until "$@"; do sleep 1; done' bash \
			arbiter "${name%-*}" --config "$directory/config.toml"
	done
}

# freeze_instance_if DIRECTORY METRIC freezes an instance whose metric is positive. It waits until the other hosts have
# read theirs, because a host that read it later would also freeze the next leader.
freeze_instance_if() {
	if has_metric "$(get_metrics_url "$1")" "$2" '> 0'; then
		sleep 2
		signal_process STOP "${1##*/}"
	fi
}

freeze_leaders() {
	freeze_instance_if "$deployment/hosts/$1"/executor-* arbiter_executor_pending_cpu_seconds &
	freeze_instance_if "$deployment/hosts/$1"/node-* arbiter_replica_is_leader
	wait
}

wait_for_block() {
	local url
	url=$(get_metrics_url "$deployment"/hosts/*/rollup-1)
	until has_metric "$url" arbiter_rollup_head_block ">= $1"; do sleep 0.2; done
}

list_executor_urls() { for directory in "$deployment"/hosts/*/executor-*; do get_metrics_url "$directory"; done; }

wait_for_pending_work() {
	local urls
	urls=$(list_executor_urls)
	while sleep 0.1; do
		for url in $urls; do
			if has_metric "$url" arbiter_executor_pending_cpu_seconds '> 0'; then return; fi
		done
	done
}

wait_for_data() {
	unpack_deployment
	local urls blocks_per_epoch blocks_per_segment
	mapfile -t urls < <(list_executor_urls)
	blocks_per_epoch=$(sed -n 's/^blocks_per_epoch = //p' "$deployment/genesis.toml")
	blocks_per_segment=$(sed -n 's/^blocks_per_segment = //p' "$deployment/genesis.toml")
	until has_metric "${urls[0]}" arbiter_placement_members ">= $1 + ${#urls[@]}" &&
		has_metric "${urls[0]}" arbiter_placement_available_segments \
			">= $epoch_count * $blocks_per_epoch / $blocks_per_segment" &&
		has_metric "${urls[0]}" arbiter_placement_missing_objects '== 0'; do
		if ((SECONDS % 10 == 0)); then curl -s --noproxy '*' "${urls[0]}" | grep ^arbiter_placement | xargs || true; fi
		sleep 1
	done
	echo "the data is placed after $SECONDS s"
}

run_attack() {
	unpack_deployment
	local settings=("$deployment"/hosts/*/executor-1/config.toml) epoch_flags=()
	if ((epoch_count > 0)); then epoch_flags=(--pending-epochs --attacked-epochs "$epoch_count"); fi
	until arbiter apply --network "$deployment" --timeout 20s >>"$log_directory/apply.log" 2>&1; do sleep 1; done
	arbiter-bench --arbiter "$(command -v arbiter)" run --deployment "$deployment" "${epoch_flags[@]}" \
		--proof-cost "$(get_setting "${settings[0]}" proof_cost)" "$@" \
		2>>"$log_directory/benchmark.log" | tee -a "$log_directory/report.txt" ||
		exit_with_error "$(tail -n 3 "$log_directory/benchmark.log")"
}

worker=(arbiter worker --config "$deployment/worker/config.toml" "${@:2}")
case ${1:-} in
prepare) prepare_deployment "${2:?expected HOSTS}" "${@:3}" ;;
produce) produce_chain "${2:?expected HOST}" ;;
start-chain) start_chain "${2:?expected HOST}" ;;
start-arbiter) start_arbiter "${2:?expected HOST}" ;;
start-worker)
	unpack_deployment
	start_process worker "${worker[@]}"
	;;
start-worker-late)
	unpack_deployment
	start_process worker env RUN_DIRECTORY="$run_directory" scripts/machines.sh run-worker-late "${@:2}" \
		--data-dir "$deployment/worker/data"
	;;
run-worker-late)
	wait_for_pending_work
	exec "${worker[@]}"
	;;
freeze-leaders) freeze_leaders "${2:?expected HOST}" ;;
freeze-worker) signal_process STOP worker ;;
resume-worker) signal_process CONT worker ;;
wait-for-block) wait_for_block "${2:?expected NUMBER}" ;;
wait-for-data) wait_for_data "${2:?expected WORKER_COUNT}" ;;
attack) run_attack "${@:2}" ;;
stop) stop_processes ;;
*) exit_with_error "STEP is '${1:-}', expected one of those at the top of this file" ;;
esac
