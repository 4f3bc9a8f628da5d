#!/usr/bin/env python3
"""A new keystore that was unreadable once is never read again, so a key rotation stops sealing and proving (promise J17).

The services run as an unprivileged user, as under the systemd unit. root creates the new keys beside the old ones, as the
runbook says, and gives them to that user with chown: the executor's before the rotation, the sequencer's after the node has
reported it. With --control the keys have the correct owner from the start. It needs root, unshare and setpriv.
"""

import os
import subprocess
import time

from lib.public_cases import IS_CONTROL, run_reproduction
from lib.harness import SCRATCH, wait_until
from lib.reports import SmallDeployment, poll_until

SERVICES, USER_ID, TIMEOUT_S = ("rollup-1", "executor-1"), 65534, 20


def run_case():
    with SmallDeployment("--window 2s --epoch-interval 1s") as deployment:

        def set_owner(path):
            subprocess.run(["chown", "-R", f"{USER_ID}:{USER_ID}", deployment.directory / path], check=True, timeout=30)

        for directory in (SCRATCH, deployment.directory):
            os.chmod(directory, 0o711)
        for name in SERVICES:
            set_owner(name)
            deployment.start_process(
                name,
                [
                    "setpriv",
                    f"--reuid={USER_ID}",
                    f"--regid={USER_ID}",
                    "--clear-groups",
                    deployment.binary,
                    deployment.instances[name]["service"],
                    "--config",
                    deployment.directory / name / "config.toml",
                ],
            )
        deployment.wait_until_ready(*SERVICES)

        for name in SERVICES:
            deployment.check_command("keys", "new", "--random-password", "--keystore", "key-2.json")
            for file_name in ("key-2.json", "key-2.password"):
                if IS_CONTROL:
                    set_owner(file_name)
                (deployment.directory / file_name).rename(deployment.directory / name / file_name)
        time.sleep(6)
        set_owner("executor-1")
        sequencer, executor = (deployment.get_key_address(f"{name}/key-2.json") for name in SERVICES)
        deployment.submit_action("rotate.toml", "--sequencer", sequencer, "--executors", executor)
        wait_until(lambda: deployment.call_arbiter("getConfig")["parameters"]["sequencer"].lower() == sequencer, "the change of keys", 20)
        time.sleep(4)
        set_owner("rollup-1")
        sealed_epoch = deployment.get_counter("sealedEpoch")

        holds = poll_until(lambda: all(map(deployment.is_ready, SERVICES)) and deployment.get_counter("sealedEpoch") > sealed_epoch, TIMEOUT_S)
        for name in SERVICES:
            print(name, deployment.get_readiness(name))
        return (
            holds,
            f"both services use their new, readable keystores within {TIMEOUT_S} s",
            f"new seals: {deployment.get_counter('sealedEpoch') - sealed_epoch}; ready services: {list(filter(deployment.is_ready, SERVICES))}",
        )


run_reproduction(run_case)
