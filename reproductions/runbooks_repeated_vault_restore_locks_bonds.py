#!/usr/bin/env python3
"""A vault restore must refuse keys that have already signed payouts, so that the vault keeps paying (H18, C17).

The operator restores with the steps of `init --replace-signers`. The cluster makes payout 1, whose transaction waits in L1's pool.
The operator then repeats the printed restore command, as after a forgotten --governance file or a second loss.
With --control the operator runs `init --replace-signers` again first.
"""

from lib.harness import wait_until
from lib.reports import BOND, Identity, check_condition, poll_until
from lib.restore import IS_CONTROL, VaultDeployment, run_reproduction


def run_case():
    with VaultDeployment("--window 1s") as deployment:
        first, second = Identity(), Identity()
        for identity in (first, second):
            deployment.deposit_bond(identity.address)
        deployment.wait_for_counter("depositCount", 4)
        deployment.save_backup()
        deployment.stop_all()
        flags = deployment.replace_signers()
        check_condition(deployment.run_restore("--no-bridge", *flags).returncode == 0, "the first restore failed")
        deployment.start_replicas()

        deployment.l1.is_excluding_pool = True
        deployment.start_services("relayer-1")
        deployment.withdraw_bond(first)
        wait_until(lambda: deployment.l1.list_pending(deployment.instances["relayer-1"]["signer"]), "the relayer's transaction", 30)
        deployment.stop_all()
        if IS_CONTROL:
            deployment.l1.is_excluding_pool = False
            flags = deployment.replace_signers()
        expected = "the restore refuses the used keys, or the vault credits a later withdrawal of a bond"
        if deployment.run_restore("--no-bridge", *flags).returncode != 0:
            return True, expected, "the restore refused"
        deployment.l1.is_excluding_pool = False
        wait_until(lambda: not deployment.l1.list_pending(deployment.instances["relayer-1"]["signer"]), "inclusion of the transaction", 30)

        deployment.start_replicas()
        deployment.start_services("relayer-1")
        deployment.withdraw_bond(second)
        is_credited = poll_until(lambda: deployment.l1.read_words(deployment.contracts["bondVault"], "credits(address)", second.address) == [BOND], 20)
        print("audit: exit status %d\n%s" % deployment.run_audit("--no-rollup"))
        balance = int(deployment.call_arbiter("getAccount", first.address)["balance"], 16)
        return is_credited, expected, f"credited: {is_credited}; the paid account's balance: {balance}; relayer: {deployment.get_readiness('relayer-1')}"


run_reproduction(run_case)
