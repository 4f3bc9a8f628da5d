"""Shared code of the tournament reproductions: a deployment with proofs, an executor's guest client and a runner."""

import hashlib
import itertools
import json
import re
import signal
import subprocess
import sys
import threading
import traceback
from pathlib import Path

from lib.harness import wait_until
from lib.reports import RECEIPT_TYPE, ROLLUP_NODES, Identity, RollupProxy, SmallDeployment, compute_keccak, generate_hash, hash_struct, hash_words, request_url

RECEIPT_FIELDS = re.findall(r" (\w+)", RECEIPT_TYPE)
GUEST_LABEL = b"EXPORTER-arbiter-executor-guest"
STAGE_QUEUED, STAGE_FETCHING, STAGE_PROVING = 1, 2, 3


def run_reproduction(scenario):
    """Calls scenario(is_control), which returns (promise_holds, expected, actual). Exits 0, 1, or 2 after a set-up failure."""
    try:
        promise_holds, expected, actual = scenario("--control" in sys.argv)
    except (Exception, SystemExit):
        traceback.print_exc()
        print("set-up failed")
        sys.exit(2)
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(0 if promise_holds else 1)


def hash_receipt(receipt):
    return hash_struct(RECEIPT_TYPE, *(receipt[field] for field in RECEIPT_FIELDS))


class TournamentDeployment(SmallDeployment):
    """A SmallDeployment that can also sign receipts, validity proofs and withdrawals, and start an outside prover."""

    def load_identity(self, keystore_path):
        """Decrypts a temporary keystore that `arbiter init` wrote in this deployment's directory. It needs openssl."""
        path = self.directory / keystore_path
        keystore = json.loads(path.read_text())["crypto"]
        password, parameters = path.with_suffix(".password").read_bytes().splitlines()[0], keystore["kdfparams"]
        secret = hashlib.scrypt(password, salt=bytes.fromhex(parameters.pop("salt")), maxmem=2**30, **parameters)
        command = ["openssl", "enc", "-d", "-aes-128-ctr", "-K", secret[:16].hex(), "-iv", keystore["cipherparams"]["iv"]]
        private_key = subprocess.run(command, input=bytes.fromhex(keystore["ciphertext"]), capture_output=True, check=True, timeout=30).stdout
        return Identity(int.from_bytes(private_key, "big"))

    def describe_job(self, epoch, segment, beneficiary):
        """Returns the fields of a receipt without postRoot and signature."""
        if segment > 0:
            pre_root = self.get_checkpoints(epoch)[segment - 1]
        else:
            pre_root = self.get_checkpoints(epoch - 1)[-1] if epoch > 1 else self.call_arbiter("getEpoch", "0x0")["root"]
        return {
            "epoch": hex(epoch),
            "segment": hex(segment),
            "inputsRoot": self.call_arbiter("getEpoch", hex(epoch))["inputsRoot"],
            "preRoot": pre_root,
            "beneficiary": beneficiary,
        }

    def sign_receipt(self, executor, job, post_root):
        receipt = {**job, "postRoot": post_root}
        return {**receipt, "signature": executor.sign_digest(compute_keccak(b"\x19\x01" + self.domain_separator + hash_receipt(receipt)))}

    def sign_validity_proof(self, identity, claim_id, receipts):
        return self.sign_submission(
            identity,
            {"proveValidity": {"claimId": claim_id, "receipts": receipts}},
            "ProveValidity(address sender,bytes32 claimId,Receipt[] receipts)" + RECEIPT_TYPE,
            claim_id,
            hash_words(*map(hash_receipt, receipts)),
        )

    def sign_withdrawal(self, identity, version):
        return self.sign_submission(identity, {"withdraw": {"version": hex(version)}}, "Withdraw(address sender,uint64 version)", version)

    def deposit_amount(self, address, amount):
        deposit = {"depositId": generate_hash(), "account": address, "amount": hex(amount)}
        return self.call_arbiter(
            "submit",
            self.sign_submission(
                self.custodian, {"deposit": deposit}, "Deposit(address sender,bytes32 depositId,address account,uint256 amount)", *deposit.values()
            ),
        )

    def try_submit(self, submission):
        """Returns ("accepted", result) or (reason, error)."""
        try:
            return "accepted", self.call_arbiter("submit", submission)
        except OSError as error:
            if not isinstance(error.args[0], dict):
                raise
            return error.args[0]["data"]["reason"], error.args[0]

    def list_firing_alerts(self, name="monitor-1"):
        metrics = request_url(self.get_url(name, "metricsAddress") + "/metrics")[1].decode()
        return re.findall(r'arbiter_monitor_alert\{alert="(\w+)"\} 1', metrics)


def _encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + _encode_varint(value >> 7)


class GuestCall:
    """One Prove call. status is its gRPC status code, or None while it is open."""

    def __init__(self, call_id, job):
        self.call_id, self.job, self.stage, self.receipt, self.status, self.error = call_id, job, 0, None, None, ""


class GuestClient:
    """A bonded identity's connection to an executor's public_listen address. It needs Node 20."""

    def __init__(self, deployment, identity, executor="executor-1"):
        script = Path(__file__).resolve().parent.parent / "tournament_client/guest.js"
        self.process = subprocess.Popen(
            ["node", script, deployment.instances[executor]["rpcAddress"]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1
        )
        deployment.callback(self.process.wait)
        deployment.callback(self.process.kill)
        secret = bytes.fromhex(json.loads(self.process.stdout.readline())["secret"])
        self.signature = identity.sign_digest(compute_keccak(GUEST_LABEL + bytes.fromhex(deployment.genesis_id[2:]) + secret))[2:]
        self.calls, self.call_ids = {}, itertools.count()
        threading.Thread(target=self._read_responses, daemon=True).start()

    def _read_responses(self):
        for response in map(json.loads, self.process.stdout):
            call = self.calls[response["id"]]
            message = bytes.fromhex(response.get("message", ""))
            if "status" in response:
                call.error, call.status = response["error"], response["status"]
            elif message[:1] == b"\x12":
                call.receipt = {**call.job, "postRoot": "0x" + message[4:36].hex(), "signature": "0x" + message[38:].hex()}
            elif message[2:3] == b"\x08":
                call.stage = message[3]

    def start_call(self, job, is_before_seal=False):
        request = b"\x08" + _encode_varint(int(job["epoch"], 16)) + b"\x10" + _encode_varint(int(job["segment"], 16))
        for tag, field in ((0x1A, "inputsRoot"), (0x22, "preRoot"), (0x2A, "beneficiary")):
            value = bytes.fromhex(job[field][2:])
            request += bytes([tag, len(value)]) + value
        call = GuestCall(next(self.call_ids), job)
        self.calls[call.call_id] = call
        request += b"\x38\x01" if is_before_seal else b""
        self.process.stdin.write(json.dumps({"id": call.call_id, "signature": self.signature, "request": request.hex()}) + "\n")
        return call

    def compute_receipt(self, job, timeout=60):
        call = self.start_call(job)
        wait_until(lambda: call.status is not None, "the end of a guest's job", timeout)
        if call.receipt is None:
            raise OSError(f"gRPC status {call.status}: {call.error}")
        return call.receipt


class ThreeRollupDeployment(TournamentDeployment):
    """A TournamentDeployment with three rollup nodes, which every agent and executor lists."""

    def __init__(self, init_flags):
        super().__init__("--rollup-nodes 3 " + init_flags)

    def seal_epochs(self, last_epoch):
        self.stop_services(*(name for name in ROLLUP_NODES if name in self.processes), signal_number=signal.SIGTERM)
        for name in ROLLUP_NODES:
            self.set_config(name, epoch_limit=last_epoch)
        self.start_services(*ROLLUP_NODES)
        self.wait_until_ready(*ROLLUP_NODES)
        wait_until(lambda: self.get_counter("sealedEpoch") >= last_epoch, f"seal of epoch {last_epoch}", 40)


class NodeProxy(RollupProxy):
    """Forwards HTTP requests to one rollup node, and replaces only that node's URL in the services in names."""

    def __init__(self, deployment, rollup_name, *names):
        super().__init__(deployment)
        self.target_url = deployment.get_url(rollup_name)
        for name in names:
            path = deployment.directory / name / "config.toml"
            path.write_text(re.sub(re.escape(self.target_url) + r"(/priority/\w+)?", self.url, path.read_text()))
