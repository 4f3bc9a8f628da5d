"""Mock op-nodes, and deployments that settle their chain with or without an existing portal."""

import contextlib
import functools
import hashlib
import json

from lib.connectors import PortalDeployment, RpcProxy
from lib.harness import build, wait_until
from lib.reports import ETHER, NODES, Deployment, compute_keccak, hash_struct, hash_words, make_rpc_error, reserve_ports
from lib.restore import RestoreMixin, UpgradedDeployment

ANCHOR_BLOCK, BLOCKS_PER_EPOCH, BLOCKS_PER_SEGMENT = 600, 20, 5


@functools.cache
def compute_output(block, fork):
    """Returns the word that is the block's hash, state root and storage root, and the output root."""
    word = "0x" + hashlib.sha256(f"{block} {fork}".encode()).hexdigest()
    return word, "0x" + hash_words(0, word, word, word).hex()


def get_end_block(epoch):
    return ANCHOR_BLOCK + epoch * BLOCKS_PER_EPOCH


class MockOpNode(RpcProxy):
    """Serves the outputs from first_retained_block to finalized_block. From fork_block on, they differ from the correct ones."""

    def __init__(self, portal):
        self.portal, self.finalized_block, self.first_retained_block, self.fork_block, self.is_down = portal, ANCHOR_BLOCK, 0, 2**64, False
        super().__init__(None)

    def handle_message(self, message):
        if self.is_down:
            raise ConnectionResetError
        return 200, [self.answer_call(call) for call in message] if isinstance(message, list) else self.answer_call(message)

    def answer_call(self, call):
        status = {"finalized_l1": {"hash": f"0x{self.finalized_block:064x}", "number": 1}, "finalized_l2": {"number": self.finalized_block}}
        results = {"optimism_syncStatus": status, "optimism_rollupConfig": {"l1_chain_id": 1337, "l2_chain_id": 901, "deposit_contract_address": self.portal}}
        if call["method"] == "optimism_outputAtBlock":
            block = int(call["params"][0], 16)
            if block > self.finalized_block:
                return make_rpc_error(call, -32000, "failed to get L2 block ref with sync status: not found")
            if block < self.first_retained_block:
                return make_rpc_error(call, -32000, "failed to get L2 output at block: failed to get contract proof: missing trie node")
            word, root = compute_output(block, block >= self.fork_block)
            results[call["method"]] = {
                "outputRoot": root,
                "blockRef": {"hash": word, "number": block},
                "withdrawalStorageRoot": word,
                "stateRoot": word,
                "syncStatus": status,
            }
        if call["method"] not in results:
            return make_rpc_error(call, -32601, "the method does not exist")
        return {"jsonrpc": "2.0", "id": call["id"], "result": results[call["method"]]}


class OpStackDeployment(PortalDeployment):
    """`arbiter init --rollup-urls` over three MockOpNode. With has_portal it is a --trial beside the portal of another deployment."""

    node_class = MockOpNode

    def __init__(self, init_flags="", has_portal=False, withdrawal_delay="1h"):
        super().__init__(
            f"--blocks-per-epoch {BLOCKS_PER_EPOCH} --blocks-per-segment {BLOCKS_PER_SEGMENT} --window 1s --proof-cost 100ms " + init_flags,
            withdrawal_delay=withdrawal_delay,
        )
        self.has_portal = has_portal

    def _start_cluster(self):
        portal, flags = "0x" + "00" * 20, {"--custodian": self.custodian.address}
        if self.has_portal:
            self.portal_owner = PortalDeployment("", withdrawal_delay=self.withdrawal_delay)
            self.portal_owner.bonds_agents = False
            self.enter_context(self.portal_owner).stop_services(*NODES)
            self.l1, portal = self.portal_owner.l1, self.portal_owner.contracts["portal"]
            flags = {"--l1-url": self.l1.url}
        self.op_nodes = [self.enter_context(self.node_class(portal)) for _ in NODES]
        lock, base_port = reserve_ports()
        self.enter_context(lock)
        flags.update(zip(self.init_flags[::2], self.init_flags[1::2]))
        self.check_command(
            "init",
            "--dir",
            str(self.directory),
            f"--base-port={base_port}",
            "--rollup-urls",
            ",".join(node.url for node in self.op_nodes),
            *(f"{key}={value}" for key, value in flags.items()),
        )
        self.load_instances()
        for name in NODES:
            self.set_config(name, **self.node_settings)
        self.start_services(*NODES)
        self.wait_until_ready(*NODES)
        self.genesis_id = self.call_arbiter("getConfig")["genesisHash"]
        self.domain_separator = hash_struct(
            "EIP712Domain(string name,string version,uint256 chainId,bytes32 salt)", compute_keccak(b"Arbiter"), compute_keccak(b"1"), 901, self.genesis_id
        )
        (PortalDeployment if self.has_portal else Deployment)._bond_agents(self)

    def deploy_contracts(self):
        self.prepend_settings("network.toml", l1_url=self.l1.url)
        accounts = [instance["signer"] for instance in self.instances.values() if instance["service"] in ("relayer", "monitor")]
        self.l1.fund_accounts(dict.fromkeys([*accounts, *(self.get_key_address(f"admin/{name}.json") for name in ("guardian", "l1-owner"))], 10 * ETHER))
        self.contracts = json.loads(self.check_command("l1", "deploy", "--json", "--trial", "--keystore", "admin/l1-owner.json"))

    def deposit_bond(self, address):
        return (PortalDeployment if self.has_portal else Deployment).deposit_bond(self, address)

    def get_owner_flags(self):
        return "--keystore", str(self.portal_owner.directory / "admin/l1-owner.json")

    def switch_portal(self):
        self.check_command("l1", "deploy", *self.get_owner_flags())

    def finalize_epochs(self, last_epoch):
        for node in self.op_nodes:
            node.finalized_block = get_end_block(last_epoch) + 1

    def resolve_epochs(self, last_epoch):
        self.finalize_epochs(last_epoch)
        self.start_services(*(name for name in ("sealer-1", "proposer-1") if name not in self.processes))
        wait_until(lambda: self.has_certificate(last_epoch), f"the certificate of epoch {last_epoch}", 60)

    def has_certificate(self, epoch):
        with contextlib.suppress(OSError):
            return self.call_arbiter("getRoot", hex(epoch)) is not None
        return False

    def get_checkpoints(self, epoch):
        return [compute_output(block, False)[1] for block in range(get_end_block(epoch - 1) + BLOCKS_PER_SEGMENT, get_end_block(epoch) + 1, BLOCKS_PER_SEGMENT)]


class UpgradedPortalDeployment(RestoreMixin, PortalDeployment):
    """A PortalDeployment that the second release creates and first runs."""

    node_settings, upgrade_services = PortalDeployment.node_settings, UpgradedDeployment.upgrade_services

    def __init__(self, init_flags, **options):
        super().__init__(init_flags, **options)
        self.binary = build("arbiter-release-2")

    def get_relayed_epoch(self):
        return self.l1.read_words(self.contracts["disputeGameFactory"], "gameCount()")[0]
