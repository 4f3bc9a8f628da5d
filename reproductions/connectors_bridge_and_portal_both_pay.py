#!/usr/bin/env python3
"""A deployment with a custodian and a portal must pay each withdrawal once.

It is configured as in docs/l1.md: `portal` in network.toml, and `portal` and `l1_url` for the replicas, monitors and relayers.
The user finalizes a withdrawal on L1, and also claims it at the bridge with the network.toml that was published before the portal.
--control omits that claim.
"""

import shutil

from lib.connectors import PortalDeployment, WallClockChain, format_ether, run_reproduction
from lib.harness import call_rpc
from lib.reports import ETHER, GWEI, NODES, Deployment, Identity, poll_until


class CustodianDeployment(PortalDeployment):
    deposit_bond, _bond_agents = Deployment.deposit_bond, Deployment._bond_agents

    def _prepare_custody(self):
        self.l1 = WallClockChain(self, GWEI)
        return Deployment._prepare_custody(self)


def start_bridge(deployment, portal):
    """Starts the bridge with the key `portal`, or without it if the bridge refuses that key."""
    path = deployment.directory / "bridge-1/config.toml"
    original_text = path.read_text()
    deployment.prepend_settings("bridge-1/config.toml", portal=portal)
    deployment.start_services("bridge-1")
    if poll_until(lambda: deployment.processes["bridge-1"].poll() is not None, 5):
        path.write_text(original_text)
        deployment.start_services("bridge-1")


def run_case(is_control):
    with CustodianDeployment("--window 1s --epoch-interval 4s", withdrawal_delay="2s") as deployment:
        shutil.copy(deployment.directory / "network.toml", deployment.directory / "earlier-network.toml")
        deployment.check_command("keys", "new", "--random-password", "--keystore", "admin/l1-owner.json")
        deployment.deploy_contracts()
        deployment.l1.use_wall_clock()
        portal = deployment.contracts["portal"]
        deployment.prepend_settings("network.toml", portal=portal)
        deployment.stop_services(*NODES)
        for name in (*NODES, "monitor-1"):
            deployment.set_config(name, l1_url=deployment.l1.url)
            deployment.prepend_settings(f"{name}/config.toml", portal=portal)
        relayer_config = deployment.directory / "relayer.toml"
        relayer_config.write_text('[key]\nkeystore = "admin/guardian.json"\npassword_file = "admin/guardian.password"\n')
        deployment.prepend_settings(
            "relayer.toml", genesis="genesis.toml", arbiter_urls=[deployment.get_url(name) for name in NODES], l1_url=deployment.l1.url, portal=portal
        )
        deployment.start_services(*NODES, "rollup-1", "proposer-1", "monitor-1")
        start_bridge(deployment, portal)
        deployment.start_process("relayer", [deployment.binary, "relayer", "--config", relayer_config])
        deployment.wait_until_ready(*NODES, "rollup-1", "bridge-1")

        target = Identity().address
        withdrawal = deployment.start_withdrawal(3 * ETHER, target)
        deployment.check_command("l1", "finalize", "--timeout", "60s", "--keystore", "admin/user.json", withdrawal["transactionHash"])
        if not is_control:
            claim = deployment.run_command(
                "withdrawal", "claim", "--wait", "--timeout", "20s", "--network", "earlier-network.toml", withdrawal["transactionHash"]
            )
            print("withdrawal claim:", claim.returncode, (claim.stdout or claim.stderr).strip())
        print("audit: exit status", deployment.run_command("audit").returncode)
        portal_payment = deployment.l1.get_balance(target)
        bridge_payment = int(call_rpc(deployment.get_url("bridge-1"), "bridge_getBalance", target), 16)
        return (
            portal_payment + bridge_payment == 3 * ETHER,
            "the withdrawal of 3 ETH is paid once",
            f"the portal paid {format_ether(portal_payment)} and the bridge paid {format_ether(bridge_payment)}",
        )


run_reproduction(run_case)
