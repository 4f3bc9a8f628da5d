#!/usr/bin/env python3
"""`arbiter restore` must report a full disk at --output.

It mounts a tmpfs, so run it as root or under `unshare -r -m`. With --control that file system has enough space.
"""

import subprocess

from lib.reports import poll_until
from lib.restore import IS_CONTROL, CustodianDeployment, run_reproduction


def run_case():
    with CustodianDeployment("--window 2s") as deployment:
        deployment.save_backup()
        deployment.stop_all()
        volume = deployment.directory / "volume"
        volume.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m" if IS_CONTROL else "size=20k", "none", volume], check=True, timeout=10)
        deployment.callback(subprocess.run, ["umount", volume], timeout=10)
        deployment.start_process(
            "restore",
            [
                deployment.binary,
                "restore",
                "--genesis",
                deployment.directory / "genesis.toml",
                "--no-bridge",
                "--source",
                deployment.directory / "arbiter.backup",
                "--output",
                volume / "restored",
            ],
        )
        process = deployment.processes["restore"]
        expected = f"exit status {0 if IS_CONTROL else 1} within 25 s"
        if poll_until(lambda: process.poll() is not None, 25):
            return process.returncode == (0 if IS_CONTROL else 1), expected, f"exit status {process.returncode}"
        return False, expected, f"still running, with the output {deployment.read_log('restore')!r}"


run_reproduction(run_case)
