#!/usr/bin/env python3
"""One bonded identity delays an outside prover's job by the length of its own executor queue (promises E13, A17, L3).

The deployment has --open-executors and one slot. Its proposer (a vanguard) and an outside prover run.
The attacker opens QUEUE_LENGTH calls on the executor. Then it requests the job that the outside prover will need, with that
prover's reward address, and proposes a wrong claim. The executor merges both calls and keeps the task in the attacker's queue.
With --control the attacker's last call has another beneficiary, so the load is equal and no task is shared.
"""

import time

from lib.harness import wait_until
from lib.reports import corrupt_checkpoints, generate_hash, poll_until
from lib.tournament import STAGE_QUEUED, GuestClient, TournamentDeployment, run_reproduction

QUEUE_LENGTH, WRONG_SEGMENT = 120, 7
# Two guests that take turns alternate, so the attacker finishes at most 2 jobs. The limit allows for polling delays.
MAX_ATTACKER_JOBS, OBSERVED_JOBS = 5, 30


def run_scenario(is_control):
    with TournamentDeployment("--open-executors true --executor-slots 1 --proof-cost 500ms --window 8s") as deployment:
        outsider_address = deployment.create_outside_prover()
        attacker = deployment.create_bonded_identity()
        deployment.seal_epochs(1)
        deployment.start_services("executor-1")
        deployment.wait_until_ready("executor-1")
        guest = GuestClient(deployment, attacker)
        job = deployment.describe_job(1, WRONG_SEGMENT, outsider_address)
        deployment.start_services("proposer-1")
        deployment.wait_until_ready("proposer-1")
        deployment.start_services("outsider")
        deployment.wait_until_ready("outsider")

        filler_calls = [guest.start_call({**job, "beneficiary": generate_hash()[:42]}) for _ in range(QUEUE_LENGTH)]
        wait_until(lambda: all(call.stage or call.status is not None for call in filler_calls), "the attacker's calls", 10)
        last_call = guest.start_call({**job, "beneficiary": attacker.address} if is_control else job)
        wait_until(lambda: last_call.stage == STAGE_QUEUED or last_call.status is not None, "the attacker's last call", 10)
        deployment.propose_claim(attacker, deployment.genesis_id, corrupt_checkpoints(deployment.get_checkpoints(1), WRONG_SEGMENT))

        def count_finished_jobs():
            return sum(call.receipt is not None for call in filler_calls)

        start_time, initial_count = time.monotonic(), count_finished_jobs()
        poll_until(lambda: deployment.is_eliminated(attacker.address) or count_finished_jobs() - initial_count >= OBSERVED_JOBS, 80)
        job_count, is_eliminated = count_finished_jobs() - initial_count, deployment.is_eliminated(attacker.address)
        return (
            is_eliminated and job_count <= MAX_ATTACKER_JOBS,
            f"guests take turns, so the outside prover eliminates the only attacker after at most {MAX_ATTACKER_JOBS} jobs of that attacker",
            f"after {time.monotonic() - start_time:.1f} s and {job_count} jobs of the attacker: eliminated = {is_eliminated}, "
            f"resolvedEpoch = {deployment.get_counter('resolvedEpoch')} (W = 8 s, N = 1, P = 0.5 s), "
            f"the prover's /readyz = {deployment.get_readiness('outsider')[0]}",
        )


run_reproduction(run_scenario)
