#!/usr/bin/env python3
"""`arbiter l1 finalize` must never finalize a payment that would fail.

The portal has 3 ETH, and a user has two proven withdrawals of 2 ETH. The second command starts while the first one's transaction is
pending. It waits for that transaction, and signs its own only afterwards, when the portal has 1 ETH.
--control starts the second command after that block.
"""

import signal
import time

from lib.connectors import PortalDeployment, format_ether, run_reproduction
from lib.harness import wait_until
from lib.reports import ETHER, Identity

DELAY_S = 8


class UnderfundedDeployment(PortalDeployment):
    def check_command(self, *arguments):
        if arguments[:2] == ("l1", "deploy"):  # Without the directory of `init`, the command accepts any balance.
            (self.directory / "public").mkdir()
            (self.directory / "public/network.toml").write_text((self.directory / "network.toml").read_text())
            arguments = (*("3ETH" if argument == "10ETH" else argument for argument in arguments), "--network", "public/network.toml")
        return super().check_command(*arguments)


def run_case(is_control):
    with UnderfundedDeployment("--window 1s --epoch-interval 4s", withdrawal_delay=f"{DELAY_S}s") as deployment:
        l1, user, target = deployment.l1, deployment.get_key_address("admin/user.json"), Identity().address

        def start_finalize(name, withdrawal):
            return deployment.start_command(name, "l1", "finalize", "--keystore", deployment.directory / "admin/user.json", withdrawal["transactionHash"])

        deployment.start_services("rollup-1", "proposer-1", "relayer-1")
        deployment.wait_until_ready("rollup-1")
        withdrawals = [deployment.start_withdrawal(2 * ETHER, target) for _ in range(2)]
        for index, withdrawal in enumerate(withdrawals):
            start_finalize(f"prove-{index}", withdrawal)
            wait_until(lambda: l1.read_words(deployment.contracts["portal"], "numProofSubmitters(bytes32)", withdrawal["withdrawalHash"])[0], "a proof", 60)
            deployment.stop_services(f"prove-{index}", signal_number=signal.SIGINT)
        wait_until(lambda: deployment.get_withdrawal_status(withdrawals[1])["state"] == "claimable", "the end of the portal's delay", 30)

        l1.set_production(False)
        start_finalize("first", withdrawals[0])
        wait_until(lambda: l1.list_pending(user), "the first finalization in the L1 pool", 20)
        if is_control:
            l1.build_block()
        second = start_finalize("second", withdrawals[1])
        time.sleep(6)
        l1.set_production(True)
        second.wait(40)
        print("second l1 finalize:", second.returncode, deployment.read_log("second").strip())
        state = deployment.get_withdrawal_status(withdrawals[1])["state"]
        is_finalized = l1.read_words(deployment.contracts["portal"], "finalizedWithdrawals(bytes32)", withdrawals[1]["withdrawalHash"])[0]
        return (
            not is_finalized,
            "the second withdrawal stays unfinalized until the portal can pay it",
            f"its state is {state}, and the target has {format_ether(l1.get_balance(target))} of 4 ETH",
        )


run_reproduction(run_case)
