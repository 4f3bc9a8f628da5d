#!/usr/bin/env python3
"""A restore with --governance files must keep a parameter change that had taken effect.

After the backup, action 1 rotates the sequencer key and takes effect. Later, action 2 revokes a monitor's key. The restore
gets both files and no bridge record. With --control there is no action 2.
"""

import signal

from lib.reports import poll_until
from lib.restore import IS_CONTROL, CustodianDeployment, run_reproduction


def run_case():
    with CustodianDeployment("--window 2s --epoch-interval 1s") as deployment:
        deployment.start_services("rollup-1", "proposer-1")
        deployment.wait_for_counter("resolvedEpoch", 1)
        deployment.save_backup()

        deployment.check_command("keys", "new", "--random-password", "--keystore", "rollup-1/key-2.json")
        new_sequencer = deployment.get_key_address("rollup-1/key-2.json")
        deployment.submit_action("rotate.toml", "--sequencer", new_sequencer)
        deployment.wait_for_changes()
        deployment.stop_services("rollup-1", signal_number=signal.SIGTERM)
        for suffix in ("json", "password"):
            (deployment.directory / f"rollup-1/key-2.{suffix}").replace(deployment.directory / f"rollup-1/key.{suffix}")
        deployment.start_services("rollup-1")
        deployment.wait_for_counter("sealedEpoch", deployment.get_counter("sealedEpoch") + 2)
        flags = ["--governance", "rotate.toml"]
        if not IS_CONTROL:
            deployment.submit_action("revoke.toml", "--revoke", deployment.instances["monitor-1"]["signer"])
            flags += ["--governance", "revoke.toml"]
        print("actions before the loss:", [action["status"] for action in deployment.list_items("getGovernance")])
        sealed_epoch = deployment.get_counter("sealedEpoch")
        deployment.stop_all()

        expected = f"after the notice period the sequencer is {new_sequencer}, and epoch {sealed_epoch} resolves"
        if deployment.run_restore("--no-bridge", *flags).returncode != 0:
            return True, expected, "the restore refused"
        deployment.start_replicas()
        deployment.start_services("rollup-1", "proposer-1")
        deployment.wait_for_changes()
        has_settled = poll_until(lambda: deployment.get_counter("resolvedEpoch") >= sealed_epoch, 20)
        sequencer = deployment.get_parameters()["sequencer"]
        statuses = [action["status"] for action in deployment.list_items("getGovernance")]
        actual = (
            f"actions {statuses}, sequencer {sequencer}, resolved epoch {deployment.get_counter('resolvedEpoch')}, "
            f"rollup node: {deployment.get_readiness('rollup-1')}"
        )
        return has_settled and sequencer.lower() == new_sequencer.lower(), expected, actual


run_reproduction(run_case)
