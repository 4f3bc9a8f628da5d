#!/usr/bin/env bash
# Measures how fast empty workers obtain full-size epochs over links of 500 Mbit/s. Nothing is proved.
#
#   sudo scripts/data-plane.sh BIN_DIRECTORY WORK_DIRECTORY
#
# BIN_DIRECTORY holds arbiter. Three hosts with a rollup node and an executor each, and the workers, are network
# namespaces on one Ethernet bridge, and tc caps each link in both directions. The first run produces the chain in
# WORK_DIRECTORY, and later ones reuse it. A worker's cache takes up to 1 GB an epoch there.
#
#   WORKERS (16), EPOCHS (1)  the fleet and the backlog
#   DOWNLOAD_MBPS             the rollup nodes' download_bandwidth_mbps
#   STORE_MBPS                the link of a SeaweedFS, which then replaces the connections between workers
#   LOST_WORKERS (0)          workers whose links are cut LOSS_SECONDS (8) after the start
#
# It prints one line of JSON. It needs Linux, iproute2, ping, curl and jq, and weed for STORE_MBPS.
set -euo pipefail

# The namespaces, and every process in them, end with the script.
if [[ $$ != 1 ]]; then exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"; fi
# shellcheck source=scripts/capped-hosts.sh
source "$(dirname "$0")/capped-hosts.sh"
PATH=$(realpath "${1:?expected BIN_DIRECTORY}"):$PATH
work_directory=$(realpath -m "${2:?expected WORK_DIRECTORY}")
worker_count=${WORKERS:-16} epoch_count=${EPOCHS:-1} lost_count=${LOST_WORKERS:-0}
template=$work_directory/epochs-$epoch_count deployment=$work_directory/run
hosts=(192.0.2.1 192.0.2.2 192.0.2.3) store_host=192.0.2.4 worker_hosts=()
for ((index = 0; index < worker_count; index++)); do worker_hosts+=("192.0.2.$((101 + index))"); done
worker_metrics=127.0.0.1:7000

# read_metric HOST ADDRESS SERIES prints a value as an integer, or -1.
read_metric() {
	{ ip netns exec "$1" curl -sf "http://$2/metrics" || true; } |
		awk -v series="$3" 'BEGIN { value = -1 } $1 == series { value = $2 } END { printf "%.0f\n", value }'
}

read_instance_metric() { read_metric "$(get_field "$1" host)" "$(get_field "$1" metricsAddress)" "$2"; }

wait_for_metric() { until (($(read_instance_metric "$1" "$2") == $3)); do sleep 0.1; done; }

start_instance() {
	local host
	host=$(get_field "$1" host)
	ip netns exec "$host" arbiter "${1%-*}" --config "$deployment/hosts/$host/$1/config.toml" >"$deployment/$1.log" 2>&1 &
}

# produce_chain leaves a deployment in template, whose rollup nodes have copies of one chain and seal nothing.
produce_chain() {
	arbiter init --dir "$deployment" "${hosts[@]/#/--hosts=}" --accounts 4000000 --tx-per-block 30000 --epoch-interval 0s >&2
	sed -i "/^\[sequencer\]/,\$d; s/^epoch_limit.*/epoch_limit = $epoch_count/" "$deployment"/hosts/*/rollup-*/config.toml
	sed -i '/^arbiter_urls/d; s/^cache_epochs.*/cache_epochs = 0/' "$deployment"/hosts/*/executor-*/config.toml
	sed -i "/^arbiter_urls/d; s/^metrics_listen.*/metrics_listen = '$worker_metrics'/" "$deployment/worker/config.toml"
	start_instance rollup-1
	wait_for_metric rollup-1 arbiter_rollup_completed_epoch "$epoch_count"
	kill $! && wait $!
	for number in 2 3; do cp -r "$deployment"/hosts/*/rollup-1/data "$deployment/hosts/${hosts[number - 1]}/rollup-$number"; done
	mv "$deployment" "$template"
}

start_store() {
	create_host "$store_host" "$STORE_MBPS"
	mkdir "$deployment/store"
	export AWS_ACCESS_KEY_ID=benchmark AWS_SECRET_ACCESS_KEY=benchmark AWS_EC2_METADATA_DISABLED=true
	ip netns exec "$store_host" weed server -s3 -ip "$store_host" -dir "$deployment/store" -volume.max 100 \
		-master.volumeSizeLimitMB 1024 -master.telemetry=false >"$deployment/store.log" 2>&1 &
	until curl -sf -o /dev/null -X PUT --aws-sigv4 aws:amz:us-east-1:s3 --user benchmark:benchmark \
		"http://$store_host:8333/segments"; do sleep 0.5; done
	local url="s3://segments?endpoint=http://$store_host:8333\&use_path_style=true\&region=us-east-1"
	sed -i "s|^data_listen.*|data_listen = ''|; s|^object_store_url.*|object_store_url = '$url'|" \
		"$deployment/worker/config.toml"
}

get_elapsed_ms() { echo $(((${EPOCHREALTIME/[.,]/} - start_microseconds) / 1000)); }

sum_worker_metric() {
	for host in "${worker_hosts[@]}"; do read_metric "$host" "$worker_metrics" "$1"; done | jq -s add
}

create_switch
for host in "${hosts[@]}" "${worker_hosts[@]}"; do create_host "$host"; done
rm -rf "$deployment"
if [[ ! -d $template ]]; then produce_chain; fi
cp -r "$template" "$deployment"
sed -i "1i download_bandwidth_mbps = ${DOWNLOAD_MBPS:-0}" "$deployment"/hosts/*/rollup-*/config.toml
if [[ -n ${STORE_MBPS:-} ]]; then start_store; fi
for name in {rollup,executor}-{1..3}; do start_instance "$name" && sleep 0.2; done
for number in 1 2 3; do wait_for_metric "executor-$number" arbiter_placement_available_segments $((60 * epoch_count)); done

ip netns exec "${hosts[0]}" ping -i 0.02 "${hosts[1]}" >"$deployment/ping.log" &
ping_id=$!
start_microseconds=${EPOCHREALTIME/[.,]/}
for host in "${worker_hosts[@]}"; do
	ip netns exec "$host" arbiter worker --config "$deployment/worker/config.toml" --slots 7 \
		--data-dir "$deployment/$host" >"$deployment/$host.log" 2>&1 &
done
wait_for_metric executor-1 arbiter_placement_members $((3 + worker_count))
if ((lost_count > 0)); then
	sleep "${LOSS_SECONDS:-8}"
	for host in "${worker_hosts[@]:0:lost_count}"; do ip link set "port${host##*.}" down; done
fi
wait_for_metric executor-1 arbiter_placement_unheld_segments 0
held_ms=$(get_elapsed_ms)
wait_for_metric executor-1 arbiter_placement_missing_objects 0
placed_ms=$(get_elapsed_ms)

jq -nc --argjson heldMs "$held_ms" --argjson placedMs "$placed_ms" \
	--argjson originBytes "$(for name in rollup-{1..3}; do
		read_instance_metric "$name" arbiter_rollup_sent_data_bytes_total
	done | jq -s add)" \
	--argjson peerBytes "$(sum_worker_metric 'arbiter_data_received_bytes_total{source="peer"}')" \
	--argjson storeBytes "$(sum_worker_metric 'arbiter_data_received_bytes_total{source="store"}')" \
	--argjson workerCPUSeconds "$(for host in "${worker_hosts[@]}"; do
		ip netns exec "$host" curl -sf "http://$worker_metrics/metrics" | awk '$1 == "process_cpu_seconds_total" { print $2 }'
	done | jq -s 'add | round')" \
	--argjson maxWorkerMB "$(cat /proc/[0-9]*/status 2>/dev/null | awk '$1 == "Name:" { name = $2 } $1 == "Pid:" { id = $2 }
		$1 == "VmHWM:" && id > first && $2 > peak { peak = $2 } END { printf "%.0f", peak * 1024 / 1e6 }' first="$ping_id")" \
	--argjson hostPingMs "$(grep -o 'time=[0-9.]*' "$deployment/ping.log" | cut -d= -f2 |
		jq -sc 'sort | {p50: .[length / 2 | floor], p99: .[length * 0.99 | floor], max: .[-1]}')" '$ARGS.named'
