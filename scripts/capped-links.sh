#!/usr/bin/env bash
# Measures settlement while junk of 166 KB competes for links of 500 Mbit/s.
#
#   sudo scripts/capped-links.sh BIN_DIRECTORY OUTPUT_DIRECTORY
#
# BIN_DIRECTORY holds arbiter and arbiter-bench. Three hosts with voters and three with non-voting replicas are network
# namespaces on one Ethernet bridge, and tc caps each link in both directions. The junk goes to the non-voting replicas,
# and then to the voters. Each run settles one disputed epoch, and restarts a prover and a bridge during it.
# RUNS (default 3), SEED and REPLICA_PROCESSORS configure the runs. It needs Linux, iproute2, curl and jq.
set -euo pipefail

# shellcheck source=scripts/capped-deployment.sh
source "$(dirname "$0")/capped-deployment.sh"
seed=${SEED:-$RANDOM}
voter_hosts=(192.0.2.1 192.0.2.2 192.0.2.3)
non_voting_hosts=(192.0.2.4 192.0.2.5 192.0.2.6)

# time_restart NAME sets restart_ms to the time from the start of the new process until it is ready.
time_restart() {
	kill -KILL "${process_ids[$1]}"
	wait "${process_ids[$1]}" 2>/dev/null || true
	local start_microseconds=${EPOCHREALTIME/[.,]/}
	start_instance "$1"
	wait_until_ready "$1"
	restart_ms=$(((${EPOCHREALTIME/[.,]/} - start_microseconds) / 1000))
}

# read_max_agent_ack prints the longest acknowledgement of any running agent since its start, in seconds.
read_max_agent_ack() {
	for name in proposer-1 prover-1 prover-2; do fetch_route "$name" /metrics; done |
		awk '$1 == "arbiter_agent_max_ack_seconds" { print $2 }' | sort -g | tail -n 1
}

# read_peak_memory prints the largest peak of any replica, in KiB.
read_peak_memory() {
	for name in node-{1..6}; do awk '$1 == "VmHWM:" { print $2 }' "/proc/${process_ids[$name]}/status"; done |
		sort -n | tail -n 1
}

# read_max_seal_to_proposal prints the longest time so far between the log entries of a seal and of an agent's first
# proposal, in milliseconds. The benchmark's own epoch is sealed before the junk starts, and the next two during it.
read_max_seal_to_proposal() {
	local cursor='"0x1"' page
	while [[ $cursor != null ]]; do
		page=$(curl -sSf --cacert "$deployment/ca.crt" "https://${voter_hosts[0]}:7400" \
			-d '{"jsonrpc": "2.0", "id": 1, "method": "arbiter_getSubmissions", "params": ['"$cursor"']}')
		cursor=$(jq .result.next <<<"$page")
		jq '.result.items[]' <<<"$page"
	done | jq -s --slurpfile deployment "$deployment/deployment.json" '
		def parse_hex: reduce (.[2:] | explode[]) as $code (0; 16 * . + $code - (if $code > 57 then 87 else 48 end));
		map(select((.kind | IN("seal", "propose")) and (.sender | IN($deployment[0].instances[].signer))))
		| group_by(.epoch) | map(select(length > 1) | map(.timeMs | parse_hex) | .[1] - .[0]) | max'
}

# measure_epoch LABEL HOST... sends junk to the replicas on the hosts, and prints one line of JSON.
measure_epoch() {
	local prefix=$output_directory/$1-$seed junk_flags=()
	for host in "${@:2}"; do junk_flags+=(--junk-url "https://$host:7400"); done
	arbiter-bench --arbiter "$(command -v arbiter)" --json run --deployment "$deployment" --seed "$seed" \
		--identities 8 --entry seal --proof-cost 100ms --mix "$deployment/mix.json" "${junk_flags[@]}" \
		>"$prefix.json" 2>"$prefix.log" &
	local benchmark_id=$!
	while [[ -d /proc/$benchmark_id ]] && ! grep -qs 'the correct claim is pending' "$prefix.log"; do sleep 0.1; done
	sleep 2 # The provers convict the attackers meanwhile. A restart discards the metric of their acknowledgements.
	local agent_ack_seconds restart_ms
	agent_ack_seconds=$(read_max_agent_ack)
	time_restart prover-1
	local prover_restart_ms=$restart_ms
	time_restart bridge-1
	wait "$benchmark_id"
	jq -c "{junkTo: \"$1\", violations, maxExcessDelayMs, maxHonestAckMs, maxNewClientMs, maxResolutionToBridgeMs,
		maxSealToProposalEntryMs: $(read_max_seal_to_proposal),
		maxAgentAckMs: ($agent_ack_seconds * 1000 | round), proverRestartMs: $prover_restart_ms,
		bridgeRestartMs: $restart_ms, replicaMB: ($(read_peak_memory) * 1024 / 1e6 | round)}" "$prefix.json"
	seed=$((seed + 1))
}

create_switch
for host in "${voter_hosts[@]}" "${non_voting_hosts[@]}"; do create_host "$host"; done

{
	arbiter init --dir "$deployment" "${voter_hosts[@]/#/--hosts=}" --vanguards none --window 10s \
		--epoch-interval 3s --proof-cost 100ms --executor-slots 2 --blocks-per-epoch 60 --blocks-per-segment 1
	touch "$deployment/no-real-funds"
	for host in "${non_voting_hosts[@]}"; do arbiter init --dir "$deployment" --add-non-voting-node "$host"; done
	for name in node-{1..6} rollup-{1..3}; do start_instance "$name"; done
	arbiter apply --network "$deployment" --timeout 2m
} >"$output_directory/set-up.log" 2>&1
for name in executor-{1..3} proposer-1 {prover,monitor,bridge}-{1,2}; do start_instance "$name"; done
for name in "${!process_ids[@]}"; do wait_until_ready "$name"; done

cat >"$deployment/mix.json" <<'MIX'
[{"service": "replica", "request": "arbiter_submit", "variant": "junk", "identity": "anonymous", "webSocket": true,
  "size": "padded", "length": 166000, "pattern": "pipeline", "connections": 100}]
MIX
for _ in $(seq "${RUNS:-3}"); do measure_epoch non-voting "${non_voting_hosts[@]}"; done
for _ in $(seq "${RUNS:-3}"); do measure_epoch voters "${voter_hosts[@]}"; done
