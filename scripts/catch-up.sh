#!/usr/bin/env bash
# Measures how a voter catches up with 5 GB of state over links of 500 Mbit/s, and the others' writes meanwhile.
#
#   go build -o bin/ ./cmd/arbiter ./internal/harness/catchup
#   sudo scripts/catch-up.sh bin OUTPUT_DIRECTORY
#
# Each run prints one line of JSON. RUNS lists the percentages of the state that the voter lacks. With the suffix
# "kill", its process is killed once it has received half of that. With "down", it starts with the whole state, and is
# down while the others commit a deposit for each such item. ITEMS is the size of the state in KB, and
# CONGESTION_CONTROL that of the hosts' TCP. It needs Linux, iproute2, curl, jq, and 20 GB in TMPDIR.
set -euo pipefail

# shellcheck source=scripts/capped-deployment.sh
source "$(dirname "$0")/capped-deployment.sh"
item_count=${ITEMS:-5000000}
hosts=(192.0.2.1 192.0.2.2 192.0.2.3)

get_data_directory() { echo "$deployment/hosts/${hosts[$1 - 1]}/node-$1/data"; }

# read_byte_count rx|tx prints how many bytes the third host has received or sent, with all headers.
read_byte_count() { ip -n "${hosts[2]}" -json -statistics link show eth0 | jq ".[0].stats64.$1.bytes"; }

stop_instance() {
	kill -KILL "${process_ids[$1]}"
	wait "${process_ids[$1]}" 2>/dev/null || true
	unset "process_ids[$1]"
}

start_writes() {
	catchup write "$deployment" "https://${hosts[0]}:7400" >"$output_directory/$1.json" &
	process_ids[writes]=$!
}

stop_writes() {
	kill -TERM "${process_ids[writes]}"
	wait "${process_ids[writes]}"
}

# measure_run PERCENT[kill|down] replaces the deployment, because a voter's peers remember how far it has come.
measure_run() {
	local lacking_count=$((item_count * ${1%%[a-z]*} / 100))
	local omitted_count=$lacking_count item_size=1000
	if [[ $1 == *down ]]; then omitted_count=0 item_size=160; fi
	rm -rf "${deployment:?}"/*
	arbiter init --dir "$deployment" "${hosts[@]/#/--hosts=}" >"$output_directory/set-up.log" 2>&1
	for number in 1 2 3; do
		catchup fill --all-items "$item_count" --items $((item_count - (number == 3 ? omitted_count : 0))) \
			"$(get_data_directory "$number")" &
	done
	wait
	for name in node-{1,2}; do start_instance "$name"; done
	for name in node-{1,2}; do wait_until_ready "$name"; done
	if [[ $1 == *down ]]; then
		start_instance node-3
		wait_until_ready node-3
		stop_instance node-3
		catchup write --count "$lacking_count" "$deployment" "https://${hosts[0]}:7400"
	fi
	sleep 15 # The voters verify their states, and compact their logs.
	start_writes before
	sleep 5
	stop_writes

	local readiness_url
	readiness_url=http://$(get_field node-3 metricsAddress)/readyz
	start_writes during
	local received_before sent_before start_microseconds=${EPOCHREALTIME/[.,]/}
	received_before=$(read_byte_count rx)
	sent_before=$(read_byte_count tx)
	start_instance node-3
	if [[ $1 == *kill ]]; then
		while (($(read_byte_count rx) - received_before < lacking_count * 500)); do sleep 0.2; done
		stop_instance node-3
		start_instance node-3
	fi
	until ip netns exec "${hosts[2]}" curl -sf -o /dev/null "$readiness_url"; do sleep 0.2; done
	local elapsed_ms=$(((${EPOCHREALTIME/[.,]/} - start_microseconds) / 1000))
	stop_writes
	jq -cn --slurpfile before "$output_directory/before.json" --slurpfile during "$output_directory/during.json" "{
		run: \"$1\", lackingMB: $((lacking_count * item_size / 1000000)), readyMs: $elapsed_ms,
		receivedMB: $((($(read_byte_count rx) - received_before) / 1000000)),
		sentMB: $((($(read_byte_count tx) - sent_before) / 1000000)),
		percentOfLink: $((lacking_count * item_size * 8 * 100 / 500000 / elapsed_ms)),
		writesBefore: \$before[0], writesDuring: \$during[0]}"
	for name in node-{1,2,3}; do stop_instance "$name"; done
}

create_switch
for host in "${hosts[@]}"; do
	create_host "$host"
	ip -n "$host" route replace 192.0.2.0/24 dev eth0 congctl "${CONGESTION_CONTROL:-cubic}"
done
for run in ${RUNS:-100 100kill 20 1 1down}; do measure_run "$run"; done
