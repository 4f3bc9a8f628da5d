#!/usr/bin/env python3
"""`restore --applied 1` must not end the notice period of action 2 (J22, C19).

Both changes are submitted from a machine that has only network.toml. Action 1 has taken effect. The cluster is lost just after it accepted action 2.
With --control the restore has no --applied.
"""

import shutil
import subprocess
import tempfile
import time

from lib.reports import Identity, check_condition
from lib.restore import IS_CONTROL, CustodianDeployment, run_reproduction

NOTICE_PERIOD_S = 12


def submit_remotely(deployment, file_name, *draft_flags):
    deployment.check_command("governance", "draft", *draft_flags, "--output", file_name)
    deployment.sign_action(file_name, 1, 2)
    with tempfile.TemporaryDirectory() as directory:
        for name in ("network.toml", "ca.crt", file_name):
            shutil.copy(deployment.directory / name, directory)
        subprocess.run([deployment.binary, "governance", "submit", "--network", "network.toml", file_name], cwd=directory, check=True, capture_output=True)


def run_case():
    with CustodianDeployment(f"--window 1s --notice-period {NOTICE_PERIOD_S}s") as deployment:
        deployment.save_backup()
        submit_remotely(deployment, "first.toml", "--window", "2s")
        deployment.wait_for_changes()
        submit_remotely(deployment, "second.toml", "--add-executors", Identity().address)
        deployment.stop_all()

        flags = ("--no-bridge", "--governance", "first.toml", "--governance", "second.toml", "--pending", "2", *(() if IS_CONTROL else ("--applied", "1")))
        check_condition(deployment.run_restore(*flags).returncode == 0, "the restore failed")
        start_time = time.monotonic()
        deployment.start_replicas()
        time.sleep(1)
        now_ms = deployment.get_counter("nowMs")
        elapsed_s = time.monotonic() - start_time
        action = deployment.list_items("getGovernance")[1]
        notice_s = elapsed_s + (int(action["effectiveMs"], 16) - now_ms) / 1000
        return (
            notice_s >= NOTICE_PERIOD_S - 1,
            f"action 2 waits {NOTICE_PERIOD_S} s",
            f"action 2 is {action['status']}, with effect {notice_s:.1f} s after the start of the replicas",
        )


run_reproduction(run_case)
