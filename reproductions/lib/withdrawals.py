"""A three-host deployment on loopback addresses, a rollup user, loop-mounted disks and the exit statuses of a script."""

import contextlib
import fcntl
import hashlib
import json
import os
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from lib.harness import SCRATCH, wait_until
from lib.reports import (
    NODES,
    ROLLUP_NODES,
    Deployment,
    Identity,
    check_condition,
    compute_keccak,
    corrupt_checkpoints,
    encode_call,
    encode_rlp,
    encode_word,
    hash_struct,
    request_url,
    reserve_ports,
)

BRIDGES = ("bridge-1", "bridge-2")
MESSAGE_PASSER = "0x4200000000000000000000000000000000000016"
CHAIN_ID = 901
BLOCKS_PER_EPOCH = 20
os.environ.setdefault("GOMAXPROCS", "2")


class RpcError(OSError):
    """A JSON-RPC error response. A missing response is a plain OSError."""

    def __init__(self, error):
        super().__init__(error.get("message"))
        self.reason = (error.get("data") or {}).get("reason")


def call_method(url, method, *params, timeout=15):
    status, body = request_url(url, {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}, timeout)
    if status != 200:
        raise OSError(f"{method}: HTTP status {status}: {body[:200]!r}")
    reply = json.loads(body)
    if "error" in reply:
        raise RpcError(reply["error"])
    return reply["result"]


def sign_transaction(identity, nonce, recipient, value, data=b""):
    """Returns a type 2 rollup transaction as a hex string."""
    fields = [CHAIN_ID, nonce, 0, 0, 100_000, bytes.fromhex(recipient[2:]), value, data, []]
    signature = identity.sign_digest(compute_keccak(b"\x02" + encode_rlp(fields)))
    return "0x02" + encode_rlp([*fields, int(signature[130:], 16) - 27, int(signature[2:66], 16), int(signature[66:130], 16)]).hex()


def sign_withdrawal(identity, nonce, target, value, data=b"", gas_limit=2_000_000):
    call_data = encode_call("initiateWithdrawal(address,uint256,bytes)", target, gas_limit, 96, len(data)) + data + bytes(-len(data) % 32)
    return sign_transaction(identity, nonce, MESSAGE_PASSER, value, call_data)


class HostsDeployment(Deployment):
    """The layout of `arbiter init --hosts` on three loopback addresses. Entering it starts the replicas and bonds the agents."""

    def __init__(self, init_flags="", hosts="127.0.0.2,127.0.0.3,127.0.0.4"):
        super().__init__(init_flags)
        self.hosts = hosts

    def _start_cluster(self):
        lock, base_port = reserve_ports()
        self.enter_context(lock)
        flags = {
            "--hosts": self.hosts,
            "--base-port": base_port,
            "--custodian": self.custodian.address,
            "--epoch-interval": "2s",
            "--blocks-per-epoch": BLOCKS_PER_EPOCH,
            "--blocks-per-segment": 5,
            "--window": "2s",
            "--hold": "1s",
            "--proof-cost": "100ms",
            **dict(zip(self.init_flags[::2], self.init_flags[1::2])),
        }
        self.blocks_per_epoch = int(flags["--blocks-per-epoch"])
        result = subprocess.run(
            [self.binary, "init", "--dir", self.directory, *(f"{key}={value}" for key, value in flags.items())], capture_output=True, text=True, timeout=60
        )
        check_condition(result.returncode == 0, f"arbiter init: {result.stderr}")
        self.init_output = result.stdout + result.stderr
        self.load_instances()
        for name in NODES:
            self.set_config(name, election_timeout="1500ms")
        self.start_services(*NODES)
        self.wait_until_ready(*NODES)
        config = self.call_arbiter("getConfig")
        self.genesis_id = config["genesisHash"]
        self.anchor_block = int(config["genesis"].get("anchorBlock", "0x0"), 16)
        self.domain_separator = hash_struct(
            "EIP712Domain(string name,string version,uint256 chainId,bytes32 salt)",
            compute_keccak(b"Arbiter"),
            compute_keccak(b"1"),
            config["genesis"]["chainId"],
            self.genesis_id,
        )
        self._bond_agents()
        self.user = self.load_identity(self.directory / "admin/user.json") if (self.directory / "admin/user.json").exists() else None

    def load_instances(self):
        """Also links DIR/NAME to each instance's directory, which is where the methods of Deployment expect it."""
        super().load_instances()
        for name, instance in self.instances.items():
            if not (self.directory / name).exists():
                (self.directory / name).symlink_to(self.directory / "hosts" / instance["host"] / name)

    def load_identity(self, path):
        """Decrypts a temporary keystore that `arbiter init` wrote. It needs openssl."""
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

    def get_url(self, name, address_key="rpcAddress"):
        is_replica_api = address_key == "rpcAddress" and "privateAddress" in self.instances[name]
        return super().get_url(name, "privateAddress" if is_replica_api else address_key)

    def get_data_directory(self, name):
        return (self.directory / name).resolve() / "data"

    def is_running(self, name):
        return name in self.processes and self.processes[name].poll() is None

    def start_and_wait(self, *names):
        self.start_services(*names)
        self.wait_until_ready(*names)

    def terminate_services(self, *names):
        self.stop_services(*names, signal_number=signal.SIGTERM)

    def supervise_services(self, names, timeout, predicate=lambda: False):
        """Restarts each of names 2 s after its exit, as the systemd unit does, until predicate holds. Returns the exit count."""
        deadline, exit_times, exit_count = time.monotonic() + timeout, {}, 0
        while time.monotonic() < deadline and not predicate():
            for name in names:
                if not self.is_running(name) and name not in exit_times:
                    exit_times[name], exit_count = time.monotonic(), exit_count + 1
                if name in exit_times and time.monotonic() > exit_times[name] + 2:
                    del exit_times[name]
                    self.start_services(name)
            time.sleep(0.1)
        return exit_count

    def get_last_log_line(self, name):
        return self.read_log(name).strip().splitlines()[-1][:600]

    def call_service(self, name, method, *params, timeout=15):
        return call_method(self.get_url(name), method, *params, timeout=timeout)

    def get_head(self, name):
        return int(self.call_service(name, "eth_blockNumber"), 16)

    def get_nonce(self, name, address):
        return int(self.call_service(name, "eth_getTransactionCount", address, "latest"), 16)

    def get_bridge_balance(self, name, address):
        return int(self.call_service(name, "bridge_getBalance", address), 16)

    def send_payment(self, identity, recipient, value, node="rollup-1"):
        return self.call_service(node, "eth_sendRawTransaction", sign_transaction(identity, self.get_nonce(node, identity.address), recipient, value))

    def start_withdrawal(self, identity, target, value, node="rollup-1", **options):
        """Returns the result of rollup_getWithdrawal, with the withdrawal's hash and its first epoch added."""
        encoded = sign_withdrawal(identity, self.get_nonce(node, identity.address), target, value, **options)
        return self.get_withdrawal(self.call_service(node, "eth_sendRawTransaction", encoded), node)

    def get_withdrawal(self, transaction_hash, node="rollup-1"):
        included = self.call_service(node, "rollup_getWithdrawal", transaction_hash)
        if included:
            fields, data = included["withdrawal"], bytes.fromhex(included["withdrawal"]["data"][2:])
            words = [fields[key] for key in ("nonce", "sender", "target", "value", "gasLimit")] + [192, len(data)]
            included["hash"] = "0x" + compute_keccak(b"".join(map(encode_word, words)) + data + bytes(-len(data) % 32)).hex()
            included["epoch"] = max(1, -((self.anchor_block - int(included["blockNumber"], 16)) // self.blocks_per_epoch))
        return included

    def build_claim(self, included, epoch=None, node="rollup-1"):
        """Returns the parameter of bridge_claimWithdrawal."""
        epoch = epoch or included["epoch"]
        block = hex(self.anchor_block + epoch * self.blocks_per_epoch)
        slot = "0x" + compute_keccak(encode_word(included["hash"]) + bytes(32)).hex()
        account = self.call_service(node, "eth_getProof", MESSAGE_PASSER, [slot], block)
        header = self.call_service(node, "eth_getBlockByNumber", block, False)
        return {
            "l2OutputIndex": hex(epoch),
            "withdrawal": included["withdrawal"],
            "withdrawalProof": account["storageProof"][0]["proof"],
            "outputRootProof": {
                "version": "0x" + "00" * 32,
                "stateRoot": header["stateRoot"],
                "messagePasserStorageRoot": account["storageHash"],
                "latestBlockhash": header["hash"],
            },
        }

    def has_hold_ended(self, name, epoch):
        with contextlib.suppress(OSError):
            return (self.call_service(name, "bridge_getRoot", hex(epoch)) or {}).get("holdLeftMs") == "0x0"
        return False

    def wait_for_hold(self, epoch, bridges=BRIDGES, timeout=60):
        for name in bridges:
            wait_until(lambda: self.has_hold_ended(name, epoch), f"end of the hold of epoch {epoch} on {name}", timeout)


def enter_namespaces():
    """Restarts the script in private mount and network namespaces, so that no mount or nft rule outlives it. It needs root."""
    if "HAS_PRIVATE_NAMESPACES" not in os.environ:
        SCRATCH.rmdir()
        os.execvpe("unshare", ["unshare", "-m", "-n", sys.executable, "-u", *sys.argv], {**os.environ, "HAS_PRIVATE_NAMESPACES": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True, timeout=30)


class PartitionableDeployment(HostsDeployment):
    """Runs each rollup node under its own group ID, by which nft recognizes its connections. Call enter_namespaces first."""

    GROUP_IDS = {name: 7001 + index for index, name in enumerate(ROLLUP_NODES)}

    def start_process(self, name, command):
        prefix = ["setpriv", f"--regid={self.GROUP_IDS[name]}", "--keep-groups"] if name in self.GROUP_IDS else []
        super().start_process(name, prefix + command)

    def isolate_rollup_node(self, name, can_be_called=False):
        """Drops the node's traffic with the other rollup nodes. Users and replicas still reach it."""
        host, port = self.instances[name]["peerAddress"].split(":")
        rules = [f"meta skgid {self.GROUP_IDS[name]} tcp dport {port} drop"] + ([] if can_be_called else [f"ip daddr {host} tcp dport {port} drop"])
        table = "table ip partition {\nchain output {\ntype filter hook output priority 0\n" + "\n".join(rules) + "\n}\n}"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True, timeout=30)

    def heal_partition(self):
        subprocess.run(["nft", "delete", "table", "ip", "partition"], check=True, timeout=30)


class LoopDisk:
    """An ext4 file system in an image file, mounted at mount_point. It needs root."""

    EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2

    def __init__(self, mount_point, size_mib=256):
        self.mount_point, self.image = Path(mount_point), Path(tempfile.mkdtemp(dir=SCRATCH), "disk.img")
        self.mount_point.mkdir(exist_ok=True)
        with open(self.image, "wb") as image_file:
            image_file.truncate(size_mib << 20)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-b", "4096", "-I", "256", self.image], check=True, timeout=60)
        self.mount()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        subprocess.run(["umount", "--lazy", self.mount_point], timeout=60)

    def mount(self):
        subprocess.run(["mount", "-o", "loop", self.image, self.mount_point], check=True, timeout=60)

    def remount(self):
        subprocess.run(["umount", self.mount_point], check=True, timeout=60)
        self.mount()

    def take_snapshot(self):
        """Copies the image while the file system is frozen, as a volume snapshot does."""
        subprocess.run(["fsfreeze", "--freeze", self.mount_point], check=True, timeout=60)
        try:
            subprocess.run(["cp", "--sparse=always", self.image, self.image.with_suffix(".snapshot")], check=True, timeout=60)
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", self.mount_point], check=True, timeout=60)

    def restore_snapshot(self):
        subprocess.run(["umount", self.mount_point], check=True, timeout=60)
        self.image.with_suffix(".snapshot").rename(self.image)
        self.mount()

    def drop_unsynced_writes(self):
        """Shuts the file system down without flushing its journal. Every later write fails until remount."""
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, self.EXT4_IOC_SHUTDOWN, struct.pack("I", self.NO_LOG_FLUSH))
        finally:
            os.close(descriptor)

    def fill_space(self):
        """Writes unrelated files until the file system has no free block."""
        descriptor, chunk_size = os.open(self.mount_point / "filler", os.O_WRONLY | os.O_CREAT), 64 << 20
        while chunk_size >= 4096:
            try:
                os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, chunk_size)
            except OSError:
                chunk_size //= 2
        os.close(descriptor)
        with contextlib.suppress(OSError):
            for index in range(10_000):  # ext4 keeps a few blocks that only small writes get.
                (self.mount_point / f"filler-{time.monotonic_ns()}-{index}").write_bytes(bytes(4096))

    def free_space(self):
        for path in self.mount_point.glob("filler*"):
            path.unlink()


def run_reproduction(check):
    """Runs check(is_control), which returns (holds, expected, actual). Exits 0 if the promise holds, 1 if not, 2 if set-up fails."""
    try:
        holds, expected, actual = check("--control" in sys.argv)
    except (SystemExit, Exception) as error:
        if not isinstance(error, SystemExit):
            traceback.print_exc()
        print(f"set-up failed: {error}")
        sys.exit(2)
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(0 if holds else 1)


def resolve_wrong_root(deployment):
    """Replaces proposer-1 by one wrong proposal with its vanguard key. Returns that epoch and its root once it has resolved."""
    deployment.stop_services("proposer-1")
    wait_until(
        lambda: deployment.call_arbiter("getEpoch", hex(deployment.get_counter("resolvedEpoch") + 1))["state"] == "sealed",
        "a sealed epoch without a proposal",
        30,
    )
    epoch = deployment.get_counter("resolvedEpoch") + 1
    checkpoints = corrupt_checkpoints(deployment.get_checkpoints(epoch), 1)
    vanguard = deployment.load_identity(deployment.directory / "proposer-1/key.json")
    deployment.propose_claim(vanguard, deployment.call_arbiter("getRoot", hex(epoch - 1))["claimId"], checkpoints)
    wait_until(lambda: deployment.get_counter("resolvedEpoch") == epoch, f"resolution of epoch {epoch}", 30)
    return epoch, checkpoints[-1]
