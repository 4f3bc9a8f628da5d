#!/usr/bin/env python3
"""One bonded identity makes an executor lose the job of the deployment's own prover, so the epoch never resolves (A17, L3, E13).

The deployment has --open-executors and one executor with two slots. No process fails.
The attacker requests the prover's future job twice (without and with before_seal), cancels both calls while the executor reads
the witness, and proposes a wrong claim. It sends nothing afterwards. The prover's call then waits for a task that is in no queue.

--control    The attacker's calls have another beneficiary, so the prover's job shares no task with them.
--full-size  Uses 4 million accounts and 30,000 transfers per block, and no proxy. The attacker can lose this race on a busy machine.
             Without the flag the chain is small, and a proxy gives each witness the download time WITNESS_DELAY_S.
"""

import sys
import time

from lib.harness import wait_until
from lib.reports import RollupProxy, corrupt_checkpoints
from lib.tournament import GuestClient, TournamentDeployment, run_reproduction

SEGMENT_COUNT, WRONG_SEGMENT, TIMEOUT_S, WITNESS_DELAY_S = 4, 2, 30, 0.9
IS_FULL_SIZE = "--full-size" in sys.argv
ADMISSION_DELAY_S = 0.025 if IS_FULL_SIZE else 0.15
INIT_FLAGS = (
    f"--open-executors true --executor-slots 2 --proof-cost 500ms --window 6s --blocks-per-segment 60 "
    f"--blocks-per-epoch {60 * SEGMENT_COUNT}" + " --accounts 4000000 --tx-per-block 30000" * IS_FULL_SIZE
)


class WitnessDelayProxy(RollupProxy):
    def handle_get(self, path):
        time.sleep(WITNESS_DELAY_S if "witness" in path else 0)
        return super().handle_get(path)


def run_scenario(is_control):
    with TournamentDeployment(INIT_FLAGS) as deployment:
        attacker = deployment.create_bonded_identity()
        deployment.seal_epochs(1)
        if not IS_FULL_SIZE:
            WitnessDelayProxy(deployment, "executor-1")
        deployment.start_services("executor-1")
        deployment.wait_until_ready("executor-1")
        if IS_FULL_SIZE:
            wait_until(lambda: deployment.get_metric("executor-1", "arbiter_executor_cached_segments") == SEGMENT_COUNT, "the executor's cache", 40)
        guest = GuestClient(deployment, attacker)
        job = deployment.describe_job(1, WRONG_SEGMENT, attacker.address if is_control else deployment.get_reward_address())
        refused_call = guest.start_call({**job, "epoch": "0x0"})  # It opens the executor's connection for account lookups.
        wait_until(lambda: refused_call.status is not None, "the executor's first answer", 10)
        proposal = deployment.sign_proposal(attacker, deployment.genesis_id, corrupt_checkpoints(deployment.get_checkpoints(1), WRONG_SEGMENT))
        deployment.start_services("proposer-1", "prover-1")
        deployment.wait_until_ready("proposer-1", "prover-1")

        calls = []
        for is_before_seal in (False, True):  # In the other order, the second call would join the task of the first.
            calls.append(guest.start_call(job, is_before_seal))
            time.sleep(ADMISSION_DELAY_S)
        for call in calls:
            guest.cancel_call(call)
        time.sleep(ADMISSION_DELAY_S / 3)
        deployment.call_arbiter("submit", proposal)

        duration = deployment.measure_resolution(1, TIMEOUT_S)
        state = (
            f"attacker eliminated = {deployment.is_eliminated(attacker.address)}, "
            f"the prover's running jobs = {deployment.get_metric('prover-1', 'arbiter_prover_running_jobs'):.0f}, "
            f"the executor's busy slots = {deployment.get_metric('executor-1', 'arbiter_executor_busy_slots'):.0f}, "
            f"/readyz of both = {[deployment.get_readiness(name)[0] for name in ('prover-1', 'executor-1')]}"
        )
        return (
            duration is not None and deployment.is_root_correct(1),
            "epoch 1 resolves within W + 1 x P (W = 6 s, P of about 2 s)",
            (f"resolved after {duration:.1f} s; " if duration is not None else f"unresolved after {TIMEOUT_S} s; ") + state,
        )


run_reproduction(run_scenario)
