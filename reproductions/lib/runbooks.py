"""Shared code of the reproductions that combine the runbooks: restore, halt, import and a successor deployment."""

import json
import shutil
import signal

from lib.reports import NODES, Identity, check_condition, compute_keccak, hash_struct, reserve_ports

GUARDIAN = ("--keystore", "admin/guardian.json")


class SuccessorMixin:
    """Starts a Deployment without `init --seed`, which excludes --chain-config."""

    def _start_cluster(self):
        lock, base_port = reserve_ports()
        self.enter_context(lock)
        flags = {"--base-port": base_port, **self._prepare_custody(), "--proof-cost": "200ms", "--hold": "1s"}
        self.check_command("init", "--dir", ".", *(f"{key}={value}" for key, value in flags.items()), *self.init_flags)
        self.load_instances()
        for name in NODES:
            self.set_config(name, **self.node_settings)
        self.start_services(*NODES)
        self.wait_until_ready(*NODES)
        config = self.call_arbiter("getConfig")
        self.genesis_id = config["genesisHash"]
        self.domain_separator = hash_struct(
            "EIP712Domain(string name,string version,uint256 chainId,bytes32 salt)",
            compute_keccak(b"Arbiter"),
            compute_keccak(b"1"),
            config["genesis"]["chainId"],
            self.genesis_id,
        )
        self._bond_agents()


def terminate_services(deployment, *names):
    deployment.stop_services(*names, signal_number=signal.SIGTERM)


def get_control(deployment):
    """Returns the arbiter's pause and denial."""
    return deployment.call_arbiter("getSummary")["bridge"]


def claim_withdrawal(deployment, withdrawal_hash, bridge="bridge-1", timeout_s=30):
    """Returns whether `arbiter withdrawal claim` reports a new release, and its output."""
    result = deployment.run_command("withdrawal", "claim", "--wait", "--timeout", f"{timeout_s}s", "--bridge-url", deployment.get_url(bridge), withdrawal_hash)
    output = " ".join((result.stdout + result.stderr).split())
    return result.returncode == 0 and "Released" in output, output


def pay_withdrawal(deployment, bridge="bridge-1"):
    """Starts a withdrawal to a new address and claims it. Returns its hash and the address."""
    target = Identity().address
    withdrawal_hash = deployment.start_withdrawal(target)
    is_released, output = claim_withdrawal(deployment, withdrawal_hash, bridge)
    check_condition(is_released, f"the first claim failed: {output}")
    return withdrawal_hash, target


def wait_for_next_epoch(deployment, *bridges):
    """Waits until an epoch that is not sealed yet has resolved, and the bridges have recorded it."""
    deployment.wait_for_counter("resolvedEpoch", deployment.get_counter("sealedEpoch") + 2)
    for name in bridges:
        deployment.wait_for_record(name)


def get_anchor_flags(deployment, epoch=1):
    """Returns the flags of `arbiter init` for a successor that is anchored at the end of epoch."""
    root = json.loads(deployment.check_command("roots", "--json", str(epoch)))
    return f"--anchor-block {int(root['l2BlockNumber'], 16)} --anchor-root {root['root']} --chain-config {deployment.directory}/rollup-1/config.toml"


def move_chain(previous, successor):
    """Step 4 of "Recover from a wrong root", for one rollup node."""
    terminate_services(previous, "rollup-1", "proposer-1")
    shutil.move(previous.directory / "rollup-1/data", successor.directory / "rollup-1/data")
    successor.start_services("rollup-1")
    successor.wait_until_ready("rollup-1")


def add_second_bridge(deployment):
    """Generates bridge-2 in a deployment of one host, and waits until it has its role."""
    deployment.check_command("init", "--dir", ".", "--add-bridge", "127.0.0.1")
    deployment.load_instances()
    deployment.submit_action("add-bridge.toml", "--deployment")
    deployment.wait_for_changes()
