#!/usr/bin/env python3
"""After a restore with a current record, the next epoch must resolve in about one window.

After the backup, a key is revoked as compromised. Resolution stops for one notice period and then resumes, and the bridge records
further roots. With --control the backup follows the end of that period.
"""

import time

from lib.reports import check_condition
from lib.restore import IS_CONTROL, CustodianDeployment, run_reproduction

NOTICE_PERIOD_S = 20


def run_case():
    with CustodianDeployment(f"--window 1s --epoch-interval 1s --notice-period {NOTICE_PERIOD_S}s") as deployment:
        deployment.start_services("rollup-1", "proposer-1", "bridge-1")
        deployment.wait_for_counter("resolvedEpoch", 1)
        deployment.save_backup()
        deployment.submit_action("revoke.toml", "--revoke", deployment.instances["monitor-1"]["signer"], "--compromised")
        deployment.wait_for_counter("resolvedEpoch", deployment.get_counter("sealedEpoch") + 2)
        deployment.wait_for_record()
        if IS_CONTROL:
            deployment.save_backup()
        deployment.stop_all()

        check_condition(deployment.run_restore(*deployment.copy_record(), "--governance", "revoke.toml").returncode == 0, "the restore failed")
        deployment.start_replicas()
        resolved_epoch, start_time = deployment.get_counter("resolvedEpoch"), time.monotonic()
        deployment.start_services("rollup-1", "proposer-1")
        deployment.wait_for_counter("resolvedEpoch", resolved_epoch + 1)
        delay_s = time.monotonic() - start_time
        return delay_s < NOTICE_PERIOD_S / 2, "the next epoch resolves after about one window of 1 s", f"it resolved after {delay_s:.1f} s"


run_reproduction(run_case)
