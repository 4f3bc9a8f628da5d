#!/usr/bin/env python3
"""A bridge must stay halted while the arbiter differs from its record, or else pay what every other bridge pays (G13, G1, A14).

The cluster is restored without the bridge's record, and loses deposit X. The same account then deposits the same amount
as Y, before the custodian reports X again. The account withdraws its balance. With --control X is reported before Y.
"""

import shutil

from lib.reports import BOND, ETHER, NODES, generate_hash, poll_until
from lib.withdrawals import BRIDGES, HostsDeployment, run_reproduction, wait_until

AMOUNT = 10 * ETHER


def report_deposit(deployment, deposit_id, account):
    deposit = {"depositId": deposit_id, "account": account, "amount": hex(AMOUNT)}
    deployment.call_arbiter(
        "submit",
        deployment.sign_submission(
            deployment.custodian, {"deposit": deposit}, "Deposit(address sender,bytes32 depositId,address account,uint256 amount)", *deposit.values()
        ),
    )


def get_status(deployment, name):
    try:
        return deployment.call_service(name, "bridge_getStatus")
    except OSError:
        return {}


def check_payout(is_control):
    expected = "`bridge resume --config` refuses, or both bridges credit the withdrawn 21 ETH"
    with HostsDeployment() as deployment:
        deployment.start_and_wait("bridge-1")
        account, lost_id, new_id = deployment.instances["prover-1"]["signer"], generate_hash(), generate_hash()
        deployment.check_command("backup", *deployment.get_admin_flags("node-1"), "--output", "arbiter.backup")
        report_deposit(deployment, lost_id, account)
        deposit_count = hex(deployment.get_counter("depositCount"))
        wait_until(lambda: get_status(deployment, "bridge-1").get("depositCount") == deposit_count, "the deposit in the bridge's record", 20)

        deployment.stop_services(*NODES, "bridge-1")
        deployment.check_command("restore", "--genesis", "genesis.toml", "--source", "arbiter.backup", "--no-bridge", "--output", "restored")
        for name in NODES:
            shutil.rmtree(deployment.get_data_directory(name))
            (deployment.directory / "restored" / name).rename(deployment.get_data_directory(name))
        deployment.start_and_wait(*NODES)
        deployment.start_services("bridge-1")
        wait_until(lambda: "haltCause" in get_status(deployment, "bridge-1"), "the halt of bridge-1", 30)
        deployment.terminate_services("bridge-1")

        for deposit_id in (lost_id, new_id) if is_control else (new_id, lost_id):
            report_deposit(deployment, deposit_id, account)
        resumption = deployment.run_command("bridge", "resume", "--config", "bridge-1/config.toml")
        if resumption.returncode != 0:
            return not is_control, expected, f"it refuses: {resumption.stderr.strip()}"
        deployment.start_and_wait(*BRIDGES)
        deployment.check_command("withdraw", "--keystore", "prover-1/key.json")
        is_credited = poll_until(lambda: all(deployment.get_bridge_balance(name, account) == BOND + 2 * AMOUNT for name in BRIDGES), 15)
        balances = {name: deployment.get_bridge_balance(name, account) // ETHER for name in BRIDGES}
        return (
            is_credited,
            expected,
            f"it prints {resumption.stdout.strip()!r}; balances in ETH: {balances}; "
            f"uncreditedPayoutCount of bridge-1: {get_status(deployment, 'bridge-1')['uncreditedPayoutCount']}",
        )


run_reproduction(check_payout)
