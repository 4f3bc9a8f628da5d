#!/usr/bin/env python3
"""A denial is permanent, also after a restore from a payer's record.

The record is current, and has all that step 6 of "Write your own payer" lists. --control adds the optional field `bridge` to it.
"""

import json
import shutil

from lib.connectors import run_reproduction
from lib.harness import wait_until
from lib.reports import Identity
from lib.restore import CustodianDeployment


def read_record(deployment):
    record = {name.lower(): deployment.list_items("get" + name) for name in ("Roots", "Deposits", "Payouts", "Releases", "Governance")}
    checkpoints = {root["claimId"]: deployment.call_arbiter("getCheckpoints", root["claimId"]) for root in record["roots"]}
    return {**record, "genesisHash": deployment.genesis_id, "checkpoints": checkpoints}


def run_case(is_control):
    with CustodianDeployment("--window 1s --epoch-interval 2s --accounts 100 --tx-per-block 1") as deployment:
        deployment.start_services("rollup-1", "proposer-1", "bridge-1")
        deployment.wait_until_ready("rollup-1", "bridge-1")
        withdrawal_hash = deployment.start_withdrawal(Identity().address)
        wait_until(lambda: "claimable" in deployment.check_command("withdrawal", "status", withdrawal_hash), "a claimable withdrawal")
        deployment.save_backup()
        deployment.check_command("bridge", "deny", "--all", "--keystore", "admin/guardian.json")
        control = {"bridge": deployment.call_arbiter("getSummary")["bridge"]} if is_control else {}
        (deployment.directory / "payer.json").write_text(json.dumps({**read_record(deployment), **control}))
        deployment.stop_all()
        shutil.rmtree(deployment.directory / "bridge-1/data")
        if deployment.run_restore("--bridge", "payer.json").returncode != 0:
            return True, "no release against a denied root", "the restore refuses the record"

        deployment.start_replicas()
        deployment.start_services("rollup-1", "bridge-1")
        deployment.wait_until_ready("rollup-1", "bridge-1")
        result = deployment.run_command("withdrawal", "claim", "--wait", "--timeout", "10s", withdrawal_hash)
        return deployment.get_counter("releaseCount") == 0, "no release against a denied root", (result.stdout or result.stderr).strip()


run_reproduction(run_case)
