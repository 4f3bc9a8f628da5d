#!/usr/bin/env bash
# Runs the targets of the proving fleet, and prints each beside its measured value.
#
#   scripts/fleet-targets.sh [PATTERN]
#
# PATTERN is a regular expression over the row names. A row that is compared with a baseline starts with the baseline's
# name, so one pattern selects both. Every worker is a process that does each task's real work, and then SLEEPS for the
# rest of its cost. So these rows measure the scheduler, and no speed of computation.
#
# The full scale needs 32 cores and about 30 GB. DIVISOR (1 to 20) divides the large counts of workers and of epochs.
# SEED, ARBITER and REPORTS are those of targets.sh. The exit status is 1 if a row fails or reports a violation.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/benchmark-rows.sh

divisor=${DIVISOR:-1}
scale_count() { echo $((($1 + divisor - 1) / divisor)); }
echo "$core_count cores, sleeping workers, divisor $divisor, seed $ARBITER_SEED"

# Three rollup nodes confirm the results, as on three hosts. The executors' own slots really compute.
fleet=(run --sleeping-workers --executors 3 --rollup-nodes 3 --executor-slots 1 --blocks-per-epoch 3600 --proof-cost 20s)
depth=$(scale_count 200)

# check_delay LIMIT checks the time from the first deadline to the last root. A row whose attackers came too late has
# measured a smaller attack.
check_delay() {
	check_field maxExcessDelayMs ${1:+'<='} "${1:-}"
	for field in floodLeadMs floorMs proofCpuSeconds; do check_field $field; done
	check_field attackProposalsRejected == 0
}

run_row new-machines "${fleet[@]}" --identities 60 --attacked-epochs "$(scale_count 3)" --window 4s --flood-lead 1s \
	--late-workers "$(scale_count 100)" --fault-delay 2s
check_field lateWorkersWithTask == "$(scale_count 100)"
check_field medianStartToFirstTaskMs
check_field maxStartToFirstTaskMs '<=' 3000

# The limit counts from the first wrong proposal.
run_row disputes "${fleet[@]}" --workers "$(scale_count 1000)" --identities 5 --attacked-epochs "$depth" \
	--window 12s --flood-lead 2s
check_delay '25000 - 2000'
check_field attackProposalsLate == 0

backlog=("${fleet[@]}" --workers "$(scale_count 1000)" --worker-slots 8 --validity --late-prover --depth "$depth")
run_row validity-backlog "${backlog[@]}" --window 1h
check_field maxSealToBridgeMs '<=' 38000
for field in floorMs proofCpuSeconds workerPeakRssBytes; do check_field $field; done
check_field schedulerCores '<=' 2
check_field schedulerPeakRssBytes '<=' 512e6

# No validity proof has reached the attacked epoch when the window ends, and it is then the oldest.
run_row attacked-backlog "${backlog[@]}" --window 12s --identities 1 --undisputed-epochs $((depth * 3 / 4)) --flood-lead 500ms
check_delay '6000 - 500'
check_field eliminatedIdentities == 1

slow=("${fleet[@]}" --workers 64 --identities 1 --flood-lead 200ms)
run_row slow "${slow[@]}"
check_delay
limit="$(read_field slow maxExcessDelayMs) + 2000"
run_row slow-50x "${slow[@]}" --slow-workers 1 --slowdown 50 --fault-delay 400ms
check_delay "$limit"
run_row slow-5x "${slow[@]}" --slow-workers 2 --slowdown 5
check_delay "$limit"

run_row churn "${fleet[@]}" --workers "$(scale_count 256)" --identities 60 --attacked-epochs "$(scale_count 20)" \
	--window 6s --flood-lead 2s --churn-percent 30 --churn-interval 20s --fault-delay 10s
check_delay "1.25 * ($(read_field churn floorMs) + 2000) - 2000"
check_field replacedWorkers

saturated=("${fleet[@]}" --workers 64 --identities 60 --window 4s --flood-lead 500ms)
run_row kill "${saturated[@]}"
check_delay
for victim in scheduler prover; do
	run_row kill-$victim "${saturated[@]}" --kill-$victim --fault-delay 15s
	check_delay "$(read_field kill maxExcessDelayMs) + 2000"
done

saturated=("${fleet[@]}" --workers 60 --identities 60 --attacked-epochs 2 --window 4s --flood-lead 500ms)
run_row lies "${saturated[@]}"
check_delay
run_row lies-tenth "${saturated[@]}" --lying-workers 6
check_delay "1.3 * $(read_field lies maxExcessDelayMs)"
check_field failedJobs == 0 # A prover discards a false receipt, and counts its job as failed.

run_row provers "${saturated[@]}"
check_delay
check_field proofsComputed
run_row provers-3 "${saturated[@]}" --provers 3
check_delay
check_field proofsComputed '<=' "1.02 * $(read_field provers proofsComputed)"
check_field proofCpuSeconds '<=' "1.02 * $(read_field provers proofCpuSeconds)"

exit $exit_status
