"""A three-host deployment whose third host can be cut off, and the checks of the rollback cases."""

import subprocess

from lib.reports import ETHER, ROLLUP_NODES, Identity, poll_until
from lib.withdrawals import PartitionableDeployment

THIRD_GROUP_ID = 7003


class HostPartitionDeployment(PartitionableDeployment):
    GROUP_IDS = {**PartitionableDeployment.GROUP_IDS, "node-3": THIRD_GROUP_ID}

    def isolate_third_host(self):
        """Drops the packets between node-3 and rollup-3 on one side, and every other process on the other."""
        first, second, third = self.hosts.split(",")
        rules = f"meta skgid {THIRD_GROUP_ID} ip daddr {{ {first}, {second} }} drop\nmeta skgid {THIRD_GROUP_ID} accept\nip daddr {third} drop"
        table = f"table ip partition {{\nchain output {{\ntype filter hook output priority 0\n{rules}\n}}\n}}"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True, timeout=30)

    def send_signal(self, signal_number, *names):
        for name in names:
            self.processes[name].send_signal(signal_number)

    def pay_withdrawal(self):
        """Withdraws the user's whole balance, and returns the withdrawal once bridge-2 has paid it."""
        withdrawal = self.start_withdrawal(self.user, Identity().address, 10 * ETHER)
        self.wait_for_hold(withdrawal["epoch"], ["bridge-2"])
        self.call_service("bridge-2", "bridge_claimWithdrawal", self.build_claim(withdrawal))
        return {**withdrawal, "expectedBlockHash": self.call_service("rollup-1", "eth_getBlockByNumber", withdrawal["blockNumber"], False)["hash"]}

    def check_paid_withdrawal(self, withdrawal):
        """Starts rollup-1 unless the others elect a sequencer without it, and returns (holds, expected, actual)."""
        has_sequencer = poll_until(lambda: self.list_sequencers(ROLLUP_NODES[1:]), 10)
        if not has_sequencer:
            self.start_services("rollup-1")
        number = withdrawal["blockNumber"]
        if not poll_until(lambda: all(self.get_head(name) >= int(number, 16) for name in ROLLUP_NODES[1:]), 30):
            raise TimeoutError(f"rollup-2 or rollup-3 has not reached block {number}")
        lacking_nodes = [
            name for name in ROLLUP_NODES[1:] if self.call_service(name, "eth_getBlockByNumber", number, False)["hash"] != withdrawal["expectedBlockHash"]
        ]
        balance = int(self.call_service("rollup-2", "eth_getBalance", self.user.address, number), 16) // ETHER
        return (
            not lacking_nodes and balance == 0,
            "the nodes wait for rollup-1, and then have the block of the paid withdrawal and a sender's balance of 0 ETH",
            f"a sequencer without rollup-1: {has_sequencer}; the sealed block was replaced on {lacking_nodes}; the sender's balance is {balance} ETH",
        )
