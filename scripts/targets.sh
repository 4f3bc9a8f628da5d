#!/usr/bin/env bash
# Runs the performance targets and prints each beside its measured value.
#
#   scripts/targets.sh [PATTERN]
#
# PATTERN is a regular expression over the row names. Without it, every row runs except those named long-*.
# SLOTS (default: half the cores, at most 8), SEED, ETCD and ARBITER (default: both built here)
# configure the runs. REPORTS names a directory that keeps each row's full report and log, and CHAIN_CACHE one that keeps
# the full-size chains, which take two minutes to produce. LOST_HOST (1 to 3) selects a lost host. The default is 1,
# whose executor plans the tasks.
# The exit status is 1 if a row fails or reports a violation. A missed target is only marked.
set -euo pipefail
cd "$(dirname "$0")/.."

source scripts/benchmark-rows.sh
slots=${SLOTS:-$((core_count > 16 ? 8 : (core_count + 1) / 2))}
export ARBITER_EXECUTOR_SLOTS=$slots

divide_up() { echo $((($1 + $2 - 1) / $2)); }

echo "$core_count cores, $slots executor slots, seed $ARBITER_SEED"
flood=(--identities 50 --roots-per-identity 400)
combined=("${flood[@]}" --depth 200 --junk-per-minute 100000)

check_flood() {
	check_field attackProposalsRejected == 0
	check_field attackProposalsLate == 0
	check_field floodMs
	check_field faultProofsStarted '<=' "2 * $slots"
	check_field maxExcessDelayMs '<=' "2 * $(read_field "$row" proofCostMs) + $1"
	check_field replicaPeakRssBytes '<=' "$2"
}

run_row idle run
check_field maxExcessDelayMs '<=' 50

run_row flood run "${flood[@]}"
check_flood 250 512e6

for identities in 50 5000; do
	run_row "spread-$identities" run --identities $identities --proof-cost 500ms
	proof_count=$((identities < 60 ? identities : 60))
	check_field faultProofsStarted '<=' $proof_count
	check_field maxExcessDelayMs '<=' "1.1 * $(divide_up $proof_count "$slots") * 500 + 250"
done

check_serial() {
	check_field maxExcessDelayMs '<=' "1.1 * $1 * 500 + 250"
	check_field faultProofsStarted '<=' "$(read_field "$row" eliminatedIdentities)"
	check_field validitySegmentsStarted == 0
}

for identities in 8 50; do
	run_row "serial-$identities" run --identities $identities --entry serial --proof-cost 500ms
	check_serial 1
done
run_row serial-decoys run --identities 50 --entry serial --proof-cost 500ms --depth 4 --decoys $((3 * slots))
check_serial 4
check_field firstEpochExcessDelayMs
run_row serial-self-elimination run --identities 50 --entry serial --proof-cost 500ms --self-eliminate
check_serial 1
run_row serial-backers run --identities 50 --entry serial --proof-cost 500ms --back-claims
check_serial 1
run_row strategies strategies --proof-cost 500ms
check_field maxJobsPerBond '<=' 1
check_field maxDelayPerBond '<=' 1.1

run_row distant run --replica-rtt 80ms --rounds 3
check_field maxExcessDelayMs '<=' "3 * 80 + 20"

run_row backlog run --identities 60 --no-proposer --window 1s --proof-cost 200ms --executor-slots 1
check_field resolvedEpochs == 1

# Equal durations give all three depths the same idle CPU time, which depth-1 shows.
depth=(--identities "$slots" --no-probe --window 6s --proof-cost 4s)
run_row depth-1 run "${depth[@]}"
check_field replicaCpuSeconds
check_field proverCpuSeconds
run_row depth-200 run "${depth[@]}" --depth 200
check_field proofToLastRootMs '<=' 100
check_field replicaCpuSeconds
check_field proverCpuSeconds
run_row depth-2000 run "${depth[@]}" --depth 2000
check_field attackProposalsRejected == 0
check_field replicaCpuSeconds '<=' "12 * $(read_field depth-200 replicaCpuSeconds)"
check_field proverCpuSeconds '<=' "12 * $(read_field depth-200 proverCpuSeconds)"

run_row removal run --identities 50 --roots-per-identity 4000 --cooldown 20s
check_field attackProposalsAccepted == 200000
check_field maxHonestAckMs '<=' 250
check_field maxHonestReadMs '<=' 250
check_field elections == 0
check_field peakDiskBytes
check_field finalDiskBytes

for rate_and_limit in 100000:100 1000000:250 10000000:1000; do
	rate=${rate_and_limit%:*}
	run_row "junk-$rate" run --junk-per-minute "$rate" --identities 8 --unbonded-proof --window 5s
	check_field junkSentPerMinute
	check_field junkAnsweredPerMinute
	check_field maxHonestAckMs '<=' "${rate_and_limit#*:}"
	check_field unbondedProofAckMs
	check_field junkCommitted == 0
	check_field replicaPeakRssBytes
done
run_row junk-late-prover run --junk-per-minute 10000000 --identities 8 --entry early --no-proposer --window 5s
check_field maxHonestAckMs '<=' 1000
check_field proverColdStartMs

run_row combined run "${combined[@]}" --kill-leader
check_flood 1250 512e6
run_row combined-5-replicas run "${combined[@]}" --kill-leader --replicas 5
check_flood 1250 512e6

run_row readers run "${combined[@]}" --reads-per-second 5000
check_field readsPerSecond
check_field readP99Ms '<=' 10
run_row readers-failover run "${combined[@]}" --reads-per-second 5000 --kill-leader
check_field readP99Ms '<=' 10
run_row subscribers run --subscribers 10000 --rounds 3
check_field maxSubscriberDelayMs '<=' 1000

run_row cold-start run "${flood[@]}" --entry early
check_field proverColdStartMs
check_field proverFirstJobMs

run_row age age
check_field old.restartMs '<=' 2000
check_field old.rejoinMs '<=' 30000
for field in {young,old}.{running,restarted}RssBytes; do check_field "$field"; done

for slot_count in 1 2 4 8 16 24; do
	if ((slot_count > core_count - 2)); then break; fi
	run_row "slots-$slot_count" run --identities 48 --proof-cost 500ms --executor-slots $slot_count
	one_slot_ms="$(read_field slots-1 maxExcessDelayMs) + $(read_field slots-1 floodLeadMs)"
	check_field maxExcessDelayMs '<=' "1.1 * ($one_slot_ms) / $slot_count - $(read_field "$row" floodLeadMs)"
done

if [[ -z ${ETCD:-} ]] && { is_selected failover || is_selected long-etcd-small || is_selected long-etcd-large ||
	is_selected long-slow-leader; }; then
	ETCD=$temporary_directory/etcd
	go build -C tools/etcd -o "$ETCD" go.etcd.io/etcd/server/v3
fi

check_etcd_ratio() { check_field "arbiter.$1" '>=' "2 * $(read_field "$row" "etcd.$1")"; }

sustained=(compare --etcd "${ETCD:-}" --write-duration 60s --read-duration 60s)
run_row long-etcd-small "${sustained[@]}" --phases small --writes 3000000
check_field arbiter.writeSeconds '>=' 60
check_etcd_ratio writesPerSecond
check_etcd_ratio readsPerSecond
check_field arbiter.writeP99Ms '<=' "$(read_field "$row" etcd.writeP99Ms)"
# This row needs about 70 GB of disk space. Either of its last two checks meets the target.
run_row long-etcd-large "${sustained[@]}" --phases large --writes 4500000
check_field arbiter.largeWriteSeconds '>=' 60
check_etcd_ratio largeWritesPerSecond
check_field arbiter.largeWriteDiskPercent '>=' 90

# check_trials FIELD LIMIT checks the largest value in a list of trials.
check_trials() {
	if [[ -z $row ]]; then return; fi
	maximum=$(read_field "$row" "$1" | tr -d '[]' | tr , '\n' | sort -n | tail -n 1)
	echo "$1.max $maximum" >>"$reports/$row.txt"
	check_field "$1.max" '<=' "$2"
}

run_row long-partition compare --etcd none --phases partition --failover-trials 30
check_trials partitionTrialsMs 700
run_row long-slow-leader compare --etcd "${ETCD:-}" --phases slow --writes 280000
for fault in latency gradualLatency intermittentLatency bandwidth loss cpu disk; do
	check_field "arbiter.slowLeaders.$fault.maxMs" '<=' 2000
	for system in arbiter etcd; do check_field "$system.slowLeaders.$fault.p99Ms"; done
done
run_row long-snapshot compare --etcd none --phases snapshot --writes 200000
check_trials snapshotTrialsMs 2000

run_row failover compare --etcd "${ETCD:-}" --phases kill,pause
check_field arbiter.failoverMs '<=' "$(read_field failover etcd.failoverMs) / 2"
for field in etcdWithArbiterTimeouts.failoverMs {arbiter,etcd,etcdWithArbiterTimeouts}.pausedFailoverMs; do check_field "$field"; done

check_large_state() {
	check_field attackProposalsAccepted == "$1"
	check_field maxHonestAckMs '<=' 250
	check_field replicaPeakRssBytes '<=' 512e6
}

# The flood must end before the prover has all 60 receipts, whose validity proof would close the epoch.
run_row long-identities run --identities 50000 --flood-lead 20s --proof-cost 2s
check_large_state 50000
run_row long-identities-early run --identities 50000 --entry early --flood-lead 1s --window 30s --proof-cost 500ms
check_large_state 50000
run_row long-roots run --identities 250 --roots-per-identity 4000 --entry early --flood-lead 1s --window 60s --proof-cost 500ms
check_large_state 1000000
run_row long-full-cost run "${combined[@]}" --kill-leader --proof-cost 20s
check_flood 1250 512e6
run_row long-3600-segments run "${flood[@]}" --segments 3600
check_flood 250 1e9
run_row long-sustained-0ms run "${combined[@]}" --window 15s --rounds 40
check_field elections == 0
check_field replicaPeakRssBytes
run_row long-sustained-80ms run "${combined[@]}" --replica-rtt 80ms --window 25s --flood-lead 20s --proof-cost 24s --rounds 21
check_field elections == 0
check_field replicaPeakRssBytes

# check_proving FIELD LIMIT checks a delay, and prints it with its floor and its CPU time.
check_proving() {
	check_field "$1" '<=' "$2"
	check_field floorMs
	check_field proofCpuSeconds
	check_field maxHonestAckMs '<=' 250
}

# The remaining rows need 32 cores. These two compare a checkpoint for every 60 blocks with one for every block. The proof
# of one block costs a sixtieth of a segment's execution and leaves, and a whole wrap.
checkpoints=(run "${combined[@]}" --kill-leader --blocks-per-epoch 3600 --flood-lead 3500ms --executor-slots 21)
for segments_and_cost in 60:20s 3600:1020ms; do
	segments=${segments_and_cost%:*}
	run_row "long-checkpoints-$segments" "${checkpoints[@]}" --segments "$segments" --proof-cost "${segments_and_cost#*:}"
	for field in maxExcessDelayMs floorMs proofCpuSeconds maxHonestAckMs attackProposalsAccepted replicaCpuSeconds \
		replicaPeakRssBytes peakDiskBytes; do
		check_field $field
	done
done

# Each host has 8 cores, and the attack has the last 8.
launcher=(taskset --cpu-list 24-31)
hosts=(run --hosts 3 --host-cores 8 --full-size --junk-per-minute 100000 --proof-cost 20s)
cached=(--executor-slots 0 --chain-cache "${CHAIN_CACHE:-$temporary_directory/chains}")

# The executors have prefetched the epoch when its last 90 blocks are produced.
dispute=("${hosts[@]}" "${cached[@]}" --live-blocks 90 --epoch-interval 130s)
run_row long-dispute-one "${dispute[@]}" --window 3s --identities 1
check_proving maxExcessDelayMs 4000
run_row long-dispute-lost-host "${dispute[@]}" --window 3s --identities 1 \
	--lose-host --lost-host "${LOST_HOST:-1}" --host-loss-delay 1s
check_proving maxExcessDelayMs 7000
run_row long-dispute-expensive "${dispute[@]}" --window 3s --identities 1 --proof-profile expensive
check_proving maxExcessDelayMs 11500
run_row long-dispute-flood "${dispute[@]}" --window 6s "${flood[@]}" --flood-lead 3500ms
check_proving maxExcessDelayMs 3000
check_field floodLeadMs == 3500
run_row long-dispute-spread "${dispute[@]}" --window 3s --identities 500 --flood-lead 400ms
check_proving maxExcessDelayMs 62000

# The provers start with a backlog of the earlier blocks, which 21 slots clear in about 60 of the 90 s before the seal.
hosts+=(--validity --identities 500 --entry seal --window 1h)
run_row long-validity-1h "${hosts[@]}" "${cached[@]}" --live-blocks 90 --epoch-interval 1h
check_proving maxSealToBridgeMs 2500
run_row long-validity-130s "${hosts[@]}" "${cached[@]}" --live-blocks 2400 --epoch-interval 130s
check_proving maxSealToBridgeMs 3000
run_row long-validity-one-slot "${hosts[@]}" --executor-slots 1 --epoch-interval 1h
check_proving maxSealToBridgeMs 22000
run_row long-validity-lost-host "${hosts[@]}" --executor-slots 0 --epoch-interval 130s --lose-host
check_field maxSealToBridgeMs '<=' 60000

check_exit() {
	check_field withdrawalsPaid == "$1"
	check_field holdToLastPaymentMs '<=' "$2"
	check_field maxRootDelayDuringPaymentMs '<=' 250
	check_field finalDiskBytes '<=' "400 * $1"
	check_field replicaPeakRssBytes '<=' 512e6
	check_field bridgePeakRssBytes '<=' 512e6
}

# A replica drops the batches from its log within the cooldown.
mass_exit=(run --hosts 3 --identities 3 --cooldown 15s)
run_row long-exit "${mass_exit[@]}" --withdrawals 400000
check_exit 400000 20000
run_row long-exit-lost-host "${mass_exit[@]}" --withdrawals 1000000 --lose-host
check_exit 1000000 60000

exit $exit_status
