#!/usr/bin/env python3
"""After an abandoned restore, a ready bridge must still record governance actions, so that the next restore keeps a revocation (J22).

The governors then revoke an executor key from another machine, so only the bridge's record can have that action.
The abandoned cluster has taken one action of its own. With --control it has taken none.
"""

import shutil
import time

from lib.records import RecordsDeployment
from lib.reports import NODES, check_condition
from lib.restore import IS_CONTROL, run_reproduction


def abandon_restore(deployment):
    deployment.restore_cluster(*deployment.copy_record())
    if not IS_CONTROL:
        deployment.submit_action("abandoned.toml", "--revoke", deployment.instances["executor-2"]["signer"])
        for name in ("abandoned.toml", "operator-record.json"):
            (deployment.directory / name).unlink(missing_ok=True)
    deployment.start_services("bridge-1")
    deployment.wait_until_ready("bridge-1")
    deployment.stop_all()
    for name in NODES:
        shutil.rmtree(deployment.directory / name / "data")
        (deployment.directory / name / "data.old-1").rename(deployment.directory / name / "data")
        (deployment.directory / name / "key.json.fence").unlink(missing_ok=True)
    deployment.start_replicas()


def run_case():
    with RecordsDeployment() as deployment:
        deployment.start_services("bridge-1")
        deployment.wait_until_ready("bridge-1")
        deployment.save_backup()
        deployment.stop_all()
        abandon_restore(deployment)

        executor = deployment.instances["executor-1"]["signer"]
        deployment.submit_action("action.toml", "--revoke", executor)
        check_condition(executor not in deployment.get_parameters()["executors"], "the revocation has not taken effect")
        for name in ("action.toml", "operator-record.json"):
            (deployment.directory / name).unlink(missing_ok=True)
        deployment.start_services("bridge-1")
        deployment.wait_until_ready("bridge-1")
        time.sleep(2)
        deployment.stop_all()

        deployment.restore_cluster(*deployment.copy_record())
        executors = deployment.get_parameters()["executors"]
        return executor not in executors, f"{executor} stays revoked", f"executors = {executors}"


run_reproduction(run_case)
