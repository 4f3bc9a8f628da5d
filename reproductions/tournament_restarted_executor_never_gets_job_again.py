#!/usr/bin/env python3
"""A dispute waits for job_timeout (10 minutes) beside an idle, ready executor (promises E10, L3, B6).

The deployment has two executors. The first one to get the job loses its link to the rollup node: a proxy stops answering it.
The prover moves the job to the second, which is then restarted once. The prover never offers that job to it again.
With --control the second executor is not restarted.
"""

import signal
import threading
import time

from lib.harness import wait_until
from lib.reports import RollupProxy
from lib.tournament import TournamentDeployment, run_reproduction

EXECUTORS, TIMEOUT_S = ("executor-1", "executor-2"), 60


class FailingLink(RollupProxy):
    """Stops answering from the first witness request on, unless another link has acquired failure_lock before."""

    def __init__(self, deployment, name, failure_lock):
        super().__init__(deployment, name)
        self.failure_lock, self.is_silent = failure_lock, False

    def handle_get(self, path):
        if "witnesses" in path and self.failure_lock.acquire(blocking=False):
            self.is_silent = True
        time.sleep(2 * TIMEOUT_S if self.is_silent else 0)
        return super().handle_get(path)


def run_scenario(is_control):
    with TournamentDeployment("--executors 2 --executor-slots 1 --proof-cost 2s --window 5s") as deployment:
        failure_lock = threading.Lock()
        links = {name: FailingLink(deployment, name, failure_lock) for name in EXECUTORS}
        deployment.seal_epochs(1)
        deployment.start_services(*EXECUTORS)
        deployment.wait_until_ready(*EXECUTORS)
        deployment.propose_wrong_claim()
        deployment.start_services("prover-1")
        wait_until(lambda: any(link.is_silent for link in links.values()), "the first witness request", 20)
        healthy_name = next(name for name, link in links.items() if not link.is_silent)
        wait_until(lambda: deployment.get_metric(healthy_name, "arbiter_executor_busy_slots") == 1, "the job on the second executor", 20)
        if not is_control:
            deployment.stop_services(healthy_name, signal_number=signal.SIGTERM)
            deployment.start_services(healthy_name)
            deployment.wait_until_ready(healthy_name)

        duration = deployment.measure_resolution(1, TIMEOUT_S)
        state = (
            f"{healthy_name} has /readyz = {deployment.get_readiness(healthy_name)[0]} and "
            f"{deployment.get_metric(healthy_name, 'arbiter_executor_busy_slots'):.0f} busy slots; "
            f"the prover's /readyz = {deployment.get_readiness('prover-1')[0]}"
        )
        return (
            duration is not None,
            "epoch 1 resolves about one P (2 s) after a healthy executor is ready",
            (f"resolved after {duration:.1f} s; " if duration is not None else f"unresolved after {TIMEOUT_S} s; ") + state,
        )


run_reproduction(run_scenario)
