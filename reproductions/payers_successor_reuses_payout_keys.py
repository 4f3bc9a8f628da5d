#!/usr/bin/env python3
"""A payer that follows docs/bridge.md must pay each payout once, also after "Recover from a wrong root".

That procedure runs the old and the new deployment side by side, with one custodian. Step 4 of "Write your own payer" makes a payout's
number its idempotency key. With --control, or once the page no longer says so, the key includes the genesis hash.
"""

import os
from pathlib import Path

from lib.connectors import run_reproduction
from lib.restore import CustodianDeployment


def run_case(is_control):
    manual = " ".join(Path(os.environ.get("SOURCE_DIRECTORY", "."), "docs/bridge.md").read_text().split())
    is_number_the_key = "For a payout, the key is its number." in manual and not is_control
    payments = {}
    with CustodianDeployment("--window 1s --accounts 100 --tx-per-block 1") as old:
        old.seal_epochs(1)
        old.start_services("proposer-1")
        old.check_roots(1)
        anchor = old.call_arbiter("getRoot", "0x1")
        new = CustodianDeployment(f"--anchor-block {int(anchor['l2BlockNumber'], 16)} --anchor-root {anchor['root']}")
        new.custodian = old.custodian
        with new:
            for deployment in (old, new):
                deployment.withdraw_bond(deployment.create_bonded_identity())
                for payout in deployment.list_items("getPayouts"):
                    payments.setdefault(payout["number"] if is_number_the_key else (deployment.genesis_id, payout["number"]), payout)
    return len(payments) == 2, "both withdrawn bonds are paid", f"the funds' holder accepts {len(payments)} of 2 payouts"


run_reproduction(run_case)
