"""A three-host deployment on loopback addresses, a rollup user, loop-mounted disks and the exit statuses of a script."""

import hashlib
import json
import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from lib.harness import SCRATCH
from lib.reports import (
    NODES,
    Deployment,
    Identity,
    check_condition,
    compute_keccak,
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

    def start_and_wait(self, *names):
        self.start_services(*names)
        self.wait_until_ready(*names)

    def call_service(self, name, method, *params, timeout=15):
        return call_method(self.get_url(name), method, *params, timeout=timeout)

    def get_head(self, name):
        return int(self.call_service(name, "eth_blockNumber"), 16)

    def get_nonce(self, name, address):
        return int(self.call_service(name, "eth_getTransactionCount", address, "latest"), 16)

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


def enter_namespaces():
    """Restarts the script in private mount and network namespaces, so that no mount or nft rule outlives it. It needs root."""
    if "HAS_PRIVATE_NAMESPACES" not in os.environ:
        SCRATCH.rmdir()
        os.execvpe("unshare", ["unshare", "-m", "-n", sys.executable, "-u", *sys.argv], {**os.environ, "HAS_PRIVATE_NAMESPACES": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True, timeout=30)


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
