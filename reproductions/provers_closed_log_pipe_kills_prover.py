#!/usr/bin/env python3
"""A service dies from SIGPIPE at its first log record after its log reader has exited (promises B6, E1; around reports-3).

The prover's standard error is a pipe, as in `arbiter prover 2>&1 | shipper`. The reader exits. The idle prover stays ready, and dies
when it next logs, which is when an epoch is sealed or disputed. With --control the pipe stays open.
"""

import subprocess

from lib.reports import corrupt_checkpoints, poll_until
from lib.tournament import TournamentDeployment, run_reproduction


def run_scenario(is_control):
    with TournamentDeployment("--window 60s") as deployment:
        deployment.seal_epochs(1)
        deployment.start_services("executor-1")
        prover = subprocess.Popen(
            [deployment.binary, "prover", "--config", deployment.directory / "prover-1/config.toml"], stderr=subprocess.PIPE, restore_signals=False
        )  # It inherits an ignored SIGPIPE, as under systemd.
        deployment.callback(prover.wait)
        deployment.callback(prover.kill)
        deployment.wait_until_ready("prover-1")
        if not is_control:
            prover.stderr.close()
        attacker = deployment.create_bonded_identity()
        deployment.propose_claim(attacker, deployment.genesis_id, corrupt_checkpoints(deployment.get_checkpoints(1), 7))
        poll_until(lambda: prover.poll() is not None or deployment.is_eliminated(attacker.address), 40)
        is_eliminated = deployment.is_eliminated(attacker.address)
        return (
            is_eliminated and prover.poll() is None,
            "the prover keeps running, and eliminates the attacker",
            f"exit status = {prover.poll()}, eliminated = {is_eliminated}",
        )


run_reproduction(run_scenario)
