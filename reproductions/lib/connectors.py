"""A geth with wall-clock timestamps and reorganizations, a deployment on it, and a JSON-RPC proxy."""

import contextlib
import hashlib
import json
import os
import subprocess
import sys
import time
import traceback

from lib import reports
from lib.harness import wait_until
from lib.reports import ETHER, GWEI, Identity, generate_hash, request_url

os.environ.setdefault("GOMAXPROCS", "2")


def run_reproduction(run_case):
    """Calls run_case(is_control), which returns (holds, expected, actual). Exits with 0 if it holds, 1 if not, and 2 if it raises."""
    try:
        holds, expected, actual = run_case("--control" in sys.argv)
    except BaseException:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(0 if holds else 1)


def decrypt_keystore(path):
    """Returns the Identity of a temporary keystore that `arbiter init` wrote. It needs openssl."""
    keystore = json.loads(path.read_text())["crypto"]
    password, parameters = path.with_suffix(".password").read_bytes().splitlines()[0], keystore["kdfparams"]
    secret = hashlib.scrypt(password, salt=bytes.fromhex(parameters.pop("salt")), maxmem=2**30, **parameters)
    private_key = subprocess.run(
        ["openssl", "enc", "-d", "-aes-128-ctr", "-K", secret[:16].hex(), "-iv", keystore["cipherparams"]["iv"]],
        input=bytes.fromhex(keystore["ciphertext"]),
        capture_output=True,
        check=True,
        timeout=30,
    ).stdout
    return Identity(int.from_bytes(private_key, "big"))


class WallClockChain(reports.L1Chain):
    """An L1Chain whose blocks geth fills from its pool. Timestamps follow the wall clock after use_wall_clock."""

    BLOCK_GAS_LIMIT = 60_000_000
    is_producing, is_wall_clock, finality_depth, clock_offset_s = True, False, 2, 0

    def use_wall_clock(self):
        self.is_wall_clock, self.block_interval = True, 1.0
        self.build_block()

    def _produce_blocks(self):
        for _ in range(5000):
            if self.stop_event.wait(self.block_interval):
                return
            with contextlib.suppress(OSError), self.block_lock:
                if self.is_producing:
                    self.build_block()

    def build_block(self, transactions=None):
        """Appends a block with the encoded transactions, or with the pool's if transactions is None."""
        with self.block_lock:
            head = self.get_block()
            timestamp = max(int(head["timestamp"], 16) + 1, int(time.time()) + self.clock_offset_s if self.is_wall_clock else 0)
            attributes = {
                "timestamp": hex(timestamp),
                "prevRandao": generate_hash(),
                "withdrawals": [],
                "suggestedFeeRecipient": self.gas_consumer.address,
                "parentBeaconBlockRoot": generate_hash(),
            }
            self._call_ipc("testing_commitBlockV1", attributes, [] if self.is_excluding_pool and transactions is None else transactions, None)
            self.finalized_number = max(getattr(self, "finalized_number", 0), self.get_head_number() - self.finality_depth)
            self.set_head(self.get_head_number())

    def set_head(self, number):
        """Makes block number the head. The transactions of later blocks return to the pool."""
        with self.block_lock:
            finalized_hash = self.get_block(hex(self.finalized_number))["hash"]
            self._call_ipc(
                "engine_forkchoiceUpdatedV3",
                {"headBlockHash": self.get_block(hex(number))["hash"], "safeBlockHash": finalized_hash, "finalizedBlockHash": finalized_hash},
                None,
            )

    def get_head_number(self):
        return int(self.get_block()["number"], 16)


class PortalDeployment(reports.L1Deployment):
    """An L1Deployment on a WallClockChain. Unless bonds_agents is set, no agent has a bond."""

    bonds_agents = True
    node_settings = {"election_timeout": "1500ms"}

    def _prepare_custody(self):
        self.l1 = WallClockChain(self, GWEI)
        return {"--l1-chain-id": reports.L1_CHAIN_ID, "--l1-url": self.l1.url}

    def _bond_agents(self):
        self.deploy_contracts()
        if self.bonds_agents:
            reports.Deployment._bond_agents(self)
            wait_until(lambda: self.get_counter("depositCount") == 2, "credit of the agents' deposits", 30)
        self.set_config("relayer-1", poll_interval="200ms")
        self.l1.use_wall_clock()

    def deploy_contracts(self):
        self.prepend_settings("network.toml", l1_url=self.l1.url)
        payers = [instance["signer"] for instance in self.instances.values() if instance["service"] in ("relayer", "monitor")]
        self.l1.fund_accounts(
            {
                **dict.fromkeys([*payers, self.get_key_address("admin/guardian.json")], self.service_balance),
                **{self.get_key_address(f"admin/{name}.json"): 100 * ETHER for name in ("l1-owner", "user")},
            }
        )
        self.contracts = json.loads(
            self.check_command(
                "l1", "deploy", "--json", "--keystore", "admin/l1-owner.json", "--portal-balance", "10ETH", "--withdrawal-delay", self.withdrawal_delay
            )
        )

    def prepend_settings(self, relative_path, **values):
        """Adds top-level keys to a TOML file of the deployment."""
        path = self.directory / relative_path
        path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items()) + path.read_text())

    def start_command(self, name, *arguments):
        """Starts a client command. A path in arguments must be absolute."""
        self.start_process(name, [self.binary, *arguments, "--network", self.directory])
        return self.processes[name]

    def start_withdrawal(self, amount_wei, target, *flags):
        """Returns the status that `arbiter withdrawal start` prints."""
        return json.loads(
            self.check_command("withdrawal", "start", "--json", "--keystore", "admin/user.json", "--amount", f"{amount_wei}wei", "--target", target, *flags)
        )

    def wait_for_relay(self, epoch, timeout=60):
        wait_until(lambda: self.get_relayed_epoch() >= epoch, f"the root of epoch {epoch} on L1", timeout)


class RpcProxy(reports._LoopbackServer):
    """Forwards JSON-RPC requests to target_url. intercept(call) can return an HTTP status and a reply instead."""

    def __init__(self, target_url, intercept=lambda call: None):
        self.target_url, self.intercept = target_url, intercept
        super().__init__(reports._RollupHandler)

    def forward_call(self, call):
        status, body = request_url(self.target_url, call)
        return status, json.loads(body) if status == 200 else reports.make_rpc_error({}, -32000, f"upstream HTTP status {status}")

    def handle_message(self, message):
        return (isinstance(message, dict) and self.intercept(message)) or self.forward_call(message)
