"""A geth with wall-clock timestamps and reorganizations, a deployment on it, and a JSON-RPC proxy."""

import contextlib
import hashlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from lib import reports
from lib.harness import SCRATCH, build, call_rpc, wait_until
from lib.reports import ETHER, GWEI, Identity, check_condition, encode_call, generate_hash, request_url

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


def format_ether(wei):
    return f"{wei / ETHER:g} ETH"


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

    def set_production(self, is_producing):
        with self.block_lock:
            self.is_producing = is_producing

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

    def create_contract(self, runtime_code):
        """Returns the address of a new contract with at most 255 bytes of runtime_code."""
        nonce = self.get_nonce(self.funder.address)
        self.send_transactions(
            self.funder, {"recipient": "0x", "gas": 500_000, "data": bytes([0x60, len(runtime_code)]) + bytes.fromhex("8060095f395ff3") + runtime_code}
        )
        return "0x" + reports.compute_keccak(reports.encode_rlp([bytes.fromhex(self.funder.address[2:]), nonce]))[12:].hex()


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

    def get_withdrawal_status(self, withdrawal):
        return json.loads(self.check_command("withdrawal", "status", "--json", withdrawal["transactionHash"]))

    def prove_withdrawal(self, withdrawal, keystore="admin/user.json"):
        """Runs `arbiter l1 finalize` until it has proven the withdrawal, and returns that transaction's hash."""
        name = "prove-" + generate_hash()[2:10]
        self.start_command(name, "l1", "finalize", "--keystore", self.directory / keystore, withdrawal["transactionHash"])
        wait_until(lambda: "proved in transaction" in self.read_log(name), "the proof of a withdrawal", 60)
        self.stop_services(name, signal_number=signal.SIGINT)
        return self.read_log(name).partition("proved in transaction ")[2][:66]

    def wait_for_relay(self, epoch, timeout=60):
        wait_until(lambda: self.get_relayed_epoch() >= epoch, f"the root of epoch {epoch} on L1", timeout)

    def post_wrong_root(self):
        """Relays a random root for epoch 1, signed with the temporary keys of two replicas."""
        genesis = self.call_arbiter("getConfig")["genesis"]
        fields = (1, genesis["blocksPerEpoch"], genesis["genesisRoot"], generate_hash(), generate_hash())
        digest = reports.compute_keccak(
            b"\x19\x01"
            + self.domain_separator
            + reports.hash_struct("Transition(uint64 epoch,uint64 l2BlockNumber,bytes32 parentRoot,bytes32 root,bytes32 claimId)", *fields)
        )
        data = encode_call("relayTransitions((uint64,uint64,bytes32,bytes32,bytes32,bytes[])[])", 32, 1, 32, *fields, 192, 2, 64, 192)
        for name in reports.NODES[:2]:
            data += reports.encode_word(65) + bytes.fromhex(decrypt_keystore(self.directory / name / "key.json").sign_digest(digest)[2:]) + bytes(31)
        self.l1.send_transactions(self.l1.funder, {"recipient": self.contracts["rootRelay"], "data": data, "gas": 490_000})

    def read_vault(self, signature, *values):
        return self.l1.read_words(self.contracts["bondVault"], signature, *values)[0]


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


class OpGethDevnet(contextlib.ExitStack):
    """`arbiter devnet --chain op-geth` with short epochs and no attack. descriptor is its devnet.json."""

    def __enter__(self):
        self.binary, self.directory = build("arbiter"), Path(tempfile.mkdtemp(dir=SCRATCH))
        with open(SCRATCH / "devnet.log", "ab") as log_file:
            self.process = subprocess.Popen(
                [
                    self.binary,
                    "devnet",
                    "--data-dir",
                    self.directory,
                    "--geth",
                    reports.find_tool("geth"),
                    "--op-geth",
                    reports.find_tool("op-geth"),
                    *"--chain op-geth --attack none --blocks-per-epoch 10 --blocks-per-segment 2 --epoch-interval 10s --accounts 4 --tx-per-block 0".split(),
                ],
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )
        self.callback(self._stop_processes)
        try:
            wait_until(lambda: (self.directory / "devnet.json").exists() or self.process.poll() is not None, "devnet.json", 80)
            check_condition(self.process.poll() is None, (SCRATCH / "devnet.log").read_text()[-1000:])
        except BaseException:
            self.close()
            raise
        self.descriptor = json.loads((self.directory / "devnet.json").read_text())
        return self

    def _stop_processes(self):
        self.process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(20)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)

    def run_command(self, *arguments):
        return subprocess.run([self.binary, *arguments, "--network", self.directory], cwd=self.directory, capture_output=True, text=True, timeout=100)

    def fund_user(self, amount):
        """Deposits amount through the portal, and returns the user's address once it has that on L2."""
        user, l1 = decrypt_keystore(self.directory / "admin/user.json"), object.__new__(reports.L1Chain)
        l1.url = self.descriptor["l1"]["rpcUrl"]
        l1.send_transactions(user, {"recipient": self.descriptor["l1"]["portal"], "value": amount, "gas": 490_000})
        wait_until(lambda: int(call_rpc(self.descriptor["l2"]["rpcUrl"], "eth_getBalance", user.address, "latest"), 16) > 0, "the deposit on L2", 40)
        return user.address
