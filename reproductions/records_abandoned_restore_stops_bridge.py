#!/usr/bin/env python3
"""After the operator abandons a restored cluster that has certified and paid nothing, as backup.md allows, the bridge follows the old cluster again.

With --control the bridge was never started beside the restored cluster.
"""

import shutil
import time

from lib.records import RecordsDeployment
from lib.reports import NODES
from lib.restore import IS_CONTROL, run_reproduction


def run_case():
    with RecordsDeployment() as deployment:
        deployment.start_services("bridge-1")
        deployment.wait_until_ready("bridge-1")
        deployment.save_backup()
        deployment.stop_all()
        deployment.restore_cluster(*deployment.copy_record())
        if not IS_CONTROL:
            deployment.start_services("bridge-1")
            deployment.wait_until_ready("bridge-1")
        deployment.stop_all()

        for name in NODES:
            shutil.rmtree(deployment.directory / name / "data")
            (deployment.directory / name / "data.old-1").rename(deployment.directory / name / "data")
            (deployment.directory / name / "key.json.fence").unlink(missing_ok=True)
        deployment.start_replicas()
        deployment.start_services("bridge-1")
        deadline = time.monotonic() + 10
        while not deployment.is_ready("bridge-1") and time.monotonic() < deadline:
            time.sleep(0.2)
        return deployment.is_ready("bridge-1"), "the bridge is ready", deployment.get_readiness("bridge-1")


run_reproduction(run_case)
