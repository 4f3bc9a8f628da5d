#!/usr/bin/env python3
"""A restore must refuse a damaged bridge record, or keep every payout that the bridge has executed.

A bond is withdrawn and paid after the backup, and the bridge then records 60 more epochs. One bit is flipped in the copy of the
record, near the start of its first write-ahead log. With --control no bit is flipped.
"""

from lib.reports import BOND, check_condition
from lib.restore import IS_CONTROL, CustodianDeployment, run_reproduction


def run_case():
    with CustodianDeployment("--window 1s --epoch-interval 300ms") as deployment:
        deployment.start_services("rollup-1", "proposer-1", "bridge-1")
        identity = deployment.create_bonded_identity()
        deployment.wait_for_record()
        deployment.wait_for_counter("resolvedEpoch", 2)
        deployment.wait_for_record()
        deployment.save_backup()
        log_path = max((deployment.directory / "bridge-1/data/record").glob("*.log"))
        offset = len(log_path.read_bytes().rstrip(b"\0")) - 50
        deployment.withdraw_bond(identity)
        deployment.wait_for_counter("resolvedEpoch", deployment.get_counter("resolvedEpoch") + 60)
        deployment.wait_for_record()
        check_condition(int(deployment.call_bridge("getBalance", identity.address), 16) == BOND, "the bridge has not paid the bond")
        deployment.stop_all()

        flags = deployment.copy_record()
        if not IS_CONTROL:
            copied_path = deployment.directory / flags[1] / "record" / log_path.name
            content = bytearray(copied_path.read_bytes())
            content[offset] ^= 1
            copied_path.write_bytes(content)
            print(f"flipped one bit at offset {offset} of {len(content)} in {log_path.name}")
        expected = "the restore refuses the record, or the paid account has no balance"
        if deployment.run_restore(*flags).returncode != 0:
            return True, expected, "the restore refused"
        deployment.start_replicas()
        balance = int(deployment.call_arbiter("getAccount", identity.address)["balance"], 16)
        return balance == 0, expected, f"exit status 0; the paid account has {balance} wei, and the list has {deployment.get_counter('payoutCount')} payouts"


run_reproduction(run_case)
