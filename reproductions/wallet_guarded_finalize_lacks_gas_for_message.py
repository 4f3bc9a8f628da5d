#!/usr/bin/env python3
"""`arbiter l1 finalize` must never finalize a payment that fails, also if the messenger makes it.

The user sends ETH through L2CrossDomainMessenger, with a minimum gas limit of 0, to a contract that needs REQUIRED_GAS. The command's
simulation finds that gas, but its transaction also spends gas on the payment guard. --control puts REQUIRED_GAS in the message.
"""

from lib.connectors import OpGethDevnet, WallClockChain, decrypt_keystore, format_ether, run_reproduction
from lib.reports import ETHER
from lib.wallet import send_message

REQUIRED_GAS = 500_000
# GAS PUSH3 REQUIRED_GAS LT PUSH1 0x0c JUMPI PUSH0 PUSH0 REVERT JUMPDEST STOP
TARGET_CODE = bytes.fromhex(f"5a62{REQUIRED_GAS:06x}10600c575f5ffd5b00")


def run_case(is_control):
    with OpGethDevnet() as devnet:
        devnet.fund_user(10 * ETHER)
        l1 = object.__new__(WallClockChain)
        l1.url, l1.funder = devnet.descriptor["l1"]["rpcUrl"], decrypt_keystore(devnet.directory / "admin/user.json")
        target = l1.create_contract(TARGET_CODE)
        transaction_hash = send_message(devnet, l1.funder, target, ETHER, REQUIRED_GAS if is_control else 0)
        result = devnet.run_command("l1", "finalize", "--keystore", "admin/user.json", transaction_hash)
        print("withdrawal status:", " ".join(devnet.run_command("withdrawal", "status", transaction_hash).stdout.partition("state")[2].split()))
        balance = l1.get_balance(target)
        return balance == ETHER, "the target has 1 ETH", f"the command exited with status {result.returncode}, and the target has {format_ether(balance)}"


run_reproduction(run_case)
