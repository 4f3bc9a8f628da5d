#!/usr/bin/env python3
"""A record that is copied over an earlier copy must yield the bridge's present record, or be refused.

Step 2 of docs/backup.md copies with `rsync -a`, without --delete. The destination has the copy of an earlier restore or drill,
and the bridge has since started from an empty directory. With --control the destination is new.
"""

import shutil
import signal

from lib.restore import IS_CONTROL, CustodianDeployment, run_reproduction


def run_case():
    with CustodianDeployment("--window 1s") as deployment:
        deployment.save_backup()
        for _ in range(3):
            deployment.start_services("bridge-1")
            deployment.wait_for_record()
            deployment.stop_services("bridge-1", signal_number=signal.SIGTERM)
        data_directory, record_directory = deployment.directory / "bridge-1/data", deployment.directory / "record-1"
        if not IS_CONTROL:
            shutil.copytree(data_directory, record_directory)
        shutil.rmtree(data_directory)
        deployment.start_services("bridge-1")
        identity = deployment.create_bonded_identity()
        deployment.save_backup()
        deployment.withdraw_bond(identity)
        deployment.wait_for_record()
        deployment.stop_all()

        shutil.copytree(data_directory, record_directory, dirs_exist_ok=True)
        expected = "the restore refuses the record, or the paid account has no balance"
        if deployment.run_restore("--bridge", "record-1").returncode != 0:
            return True, expected, "the restore refused"
        deployment.start_replicas()
        balance = int(deployment.call_arbiter("getAccount", identity.address)["balance"], 16)
        return balance == 0, expected, f"exit status 0; the paid account has {balance} wei"


run_reproduction(run_case)
