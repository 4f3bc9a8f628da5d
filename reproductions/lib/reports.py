"""An `arbiter init` deployment, an independent signing client, loopback proxies and an L1."""

import contextlib
import functools
import hashlib
import http.server
import json
import os
import random
import re
import select
import shutil
import signal
import socket
import socketserver
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib.harness import SCRATCH, SEED, build, call_rpc, wait_until

GWEI, ETHER = 10**9, 10**18
BOND = ETHER
L1_CHAIN_ID = 1337
NODES = ("node-1", "node-2", "node-3")
ROLLUP_NODES = ("rollup-1", "rollup-2", "rollup-3")
CURVE_PRIME = 2**256 - 2**32 - 977
CURVE_ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
GENERATOR = (0x79BE667EF9DCBBAC55A06295CE870B07029BFCDB2DCE28D959F2815B16F81798, 0x483ADA7726A3C4655DA4FBFC0E1108A8FD17B448A68554199C47D08FFB10D4B8)
RECEIPT_TYPE = "Receipt(uint64 epoch,uint64 segment,bytes32 inputsRoot,bytes32 preRoot,bytes32 postRoot,address beneficiary)"
_processes = []


def check_condition(condition, message):
    """Fails the current case with message unless condition holds."""
    if not condition:
        sys.exit(message)


def map_concurrently(function, items):
    with ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(function, items))


def poll_until(predicate, timeout):
    """Returns whether predicate held within timeout seconds."""
    try:
        wait_until(predicate, "", timeout)
    except SystemExit:
        return False
    return True


def _compute_keccak_tables():
    steps, constants, (x, y), register = [(0, 0, 0)], [], (1, 0), 1
    for index in range(24):
        steps.append((x + 5 * y, y + 5 * ((2 * x + 3 * y) % 5), (index + 1) * (index + 2) // 2 % 64))
        x, y, constant = y, (2 * x + 3 * y) % 5, 0
        for bit in range(7):
            register = ((register << 1) ^ ((register >> 7) * 0x71)) % 256
            constant |= (register >> 1 & 1) << (2**bit - 1)
        constants.append(constant)
    return steps, constants, [(i, i - i % 5 + (i + 1) % 5, i - i % 5 + (i + 2) % 5) for i in range(25)]


_ROTATION_STEPS, _ROUND_CONSTANTS, _CHI_INDEXES = _compute_keccak_tables()


def compute_keccak_batch(messages):
    """Returns Keccak-256 of each of messages, which have equal length. One integer holds the same lane of all of them."""
    padding = bytearray(b"\x01" + bytes(-(len(messages[0]) + 1) % 136))
    padding[-1] |= 0x80
    padded, lanes, rotated = [message + padding for message in messages], [0] * 25, [0] * 25
    lowest_bits = int.from_bytes((b"\x01" + bytes(7)) * len(messages), "little")
    masks = [lowest_bits * (2**width - 1) for width in range(65)]
    for offset in range(0, len(padded[0]), 136):
        for index in range(17):
            lanes[index] ^= int.from_bytes(b"".join(data[offset + 8 * index : offset + 8 * index + 8] for data in padded), "little")
        for constant in _ROUND_CONSTANTS:
            parity = [lanes[x] ^ lanes[x + 5] ^ lanes[x + 10] ^ lanes[x + 15] ^ lanes[x + 20] for x in range(5)]
            theta = [parity[x - 1] ^ ((parity[x - 4] & masks[63]) << 1 | parity[x - 4] >> 63 & masks[1]) for x in range(5)] * 5
            for source, target, shift in _ROTATION_STEPS:
                lane = lanes[source] ^ theta[source]
                rotated[target] = (lane & masks[64 - shift]) << shift | lane >> 64 - shift & masks[shift]
            lanes = [rotated[a] ^ (~rotated[b] & rotated[c]) for a, b, c in _CHI_INDEXES]
            lanes[0] ^= constant * lowest_bits
    outputs = [lane.to_bytes(8 * len(messages), "little") for lane in lanes[:4]]
    return [b"".join(output[8 * index : 8 * index + 8] for output in outputs) for index in range(len(messages))]


def compute_keccak(data):
    """Returns Keccak-256 of data. hashlib has only SHA-3, whose padding differs."""
    return compute_keccak_batch([data])[0]


def encode_word(value):
    """Returns the 32-byte ABI word of an int, a hex string or 32 bytes."""
    return value if isinstance(value, bytes) else (int(value, 16) if isinstance(value, str) else value).to_bytes(32, "big")


def hash_words(*values):
    return compute_keccak(b"".join(map(encode_word, values)))


@functools.cache
def hash_type(definition):
    return compute_keccak(definition.encode())


def hash_struct(definition, *values):
    return hash_words(hash_type(definition), *values)


def generate_hash():
    return "0x" + os.urandom(32).hex()


def compute_claim_id(parent, checkpoints):
    return "0x" + hashlib.sha256(bytes.fromhex("".join(value[2:] for value in (parent, *checkpoints)))).hexdigest()


def corrupt_checkpoints(checkpoints, segment):
    """Returns a copy in which the checkpoints from index segment on are one random hash."""
    return checkpoints[:segment] + [generate_hash()] * (len(checkpoints) - segment)


def _add_points(first, second):
    if first is None:
        return second
    (x1, y1), (x2, y2) = first, second
    slope = 3 * x1 * x1 * pow(2 * y1, -1, CURVE_PRIME) if first == second else (y2 - y1) * pow(x2 - x1, -1, CURVE_PRIME)
    x = (slope * slope - x1 - x2) % CURVE_PRIME
    return x, (slope * (x1 - x) - y1) % CURVE_PRIME


class Identity:
    """A temporary secp256k1 key. For speed its ECDSA nonce is always 1, so every signature reveals the key."""

    def __init__(self, private_key=None):
        self.private_key, point, addend = private_key or random.getrandbits(64) | 1, None, GENERATOR
        for bit in range(self.private_key.bit_length()):
            if self.private_key >> bit & 1:
                point = _add_points(point, addend)
            addend = _add_points(addend, addend)
        self.address = "0x" + hash_words(*point)[12:].hex()

    def sign_digest(self, digest):
        s = (int.from_bytes(digest, "big") + GENERATOR[0] * self.private_key) % CURVE_ORDER
        return f"0x{GENERATOR[0]:064x}{min(s, CURVE_ORDER - s):064x}{27 + (s > CURVE_ORDER // 2):02x}"


def request_url(url, body=None, timeout=15):
    """Returns the HTTP status and the response body. The status is 0 if there is no response. A body is posted as JSON."""
    data = None if body is None else json.dumps(body).encode()
    try:
        with urllib.request.urlopen(urllib.request.Request(url, data, {"Content-Type": "application/json"}), timeout=timeout) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()
    except OSError as error:
        return 0, str(error).encode()


def make_submit_batch(submissions):
    return [{"jsonrpc": "2.0", "id": index, "method": "arbiter_submit", "params": [item]} for index, item in enumerate(submissions)]


def reserve_ports(port_count=40):
    """Returns a listener that locks a block of free ports below the ephemeral range, and the block's first port."""
    while True:
        lock_port = random.randrange(5000, 10000, port_count)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            lock = stack.enter_context(socket.create_server(("127.0.0.1", lock_port)))
            for port in range(lock_port + 1, lock_port + port_count):
                socket.create_server(("127.0.0.1", port)).close()
            stack.pop_all()
            return lock, lock_port + 1


class Deployment(contextlib.ExitStack):
    """Three running replicas from `arbiter init init_flags`, with a bonded proposer and prover. A case starts the other services."""

    command_timeout_s, command_environment, node_settings = 60, {}, {}

    def __init__(self, init_flags):
        super().__init__()
        self.binary, self.processes, self.custodian = build("arbiter"), {}, Identity()
        self.directory, self.init_flags = Path(tempfile.mkdtemp(dir=SCRATCH)), init_flags.split()

    def __enter__(self):
        try:
            self._start_cluster()
        except BaseException:
            self.close()
            raise
        return self

    def _start_cluster(self):
        lock, base_port = reserve_ports()
        self.enter_context(lock)
        flags = {
            "--base-port": base_port,
            **self._prepare_custody(),
            "--seed": SEED,
            "--epoch-interval": "0s",
            "--proof-cost": "200ms",
            "--hold": "1s",
            **dict(zip(self.init_flags[::2], self.init_flags[1::2])),
        }
        subprocess.run(
            [self.binary, "init", "--dir", self.directory, *(f"{key}={value}" for key, value in flags.items())], check=True, stdout=subprocess.DEVNULL
        )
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

    def _prepare_custody(self):
        """Returns the flags of `arbiter init` that select the holder of the bonds."""
        return {"--custodian": self.custodian.address}

    def _bond_agents(self):
        for instance in self.instances.values():
            if instance["service"] in ("proposer", "prover"):
                self.deposit_bond(instance["signer"])

    def load_instances(self):
        self.instances = {item["name"]: item for item in json.loads((self.directory / "deployment.json").read_text())["instances"]}

    def start_process(self, name, command):
        with open(self.directory / f"{name}.log", "ab") as log_file:
            process = self.processes[name] = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        _processes.append(process)
        self.callback(process.wait)
        self.callback(process.kill)

    def start_services(self, *names):
        for name in names:
            self.start_process(name, [self.binary, self.instances[name]["service"], "--config", self.directory / name / "config.toml"])

    def stop_services(self, *names, signal_number=signal.SIGKILL):
        for name in names:
            self.processes[name].send_signal(signal_number)
        for name in names:
            self.processes[name].wait(20)

    def set_config(self, name, **values):
        """Replaces the values of existing keys in a service's config.toml."""
        path = self.directory / name / "config.toml"
        text = path.read_text()
        for key, value in values.items():
            text, count = re.subn(rf"(?m)^{key} = .*$", f"{key} = {json.dumps(value)}", text, count=1)
            check_condition(count == 1, f"config.toml of {name} has no key {key}")
        path.write_text(text)

    def run_command(self, *arguments):
        return subprocess.run(
            [self.binary, *arguments],
            cwd=self.directory,
            capture_output=True,
            text=True,
            timeout=self.command_timeout_s,
            env={**os.environ, **self.command_environment, "ARBITER_NETWORK": str(self.directory)},
        )

    def check_command(self, *arguments):
        """Returns the command's standard output, and fails the case unless its exit status is 0."""
        result = self.run_command(*arguments)
        check_condition(result.returncode == 0, f"arbiter {' '.join(arguments[:3])}: exit status {result.returncode}: {result.stderr.strip()}")
        return result.stdout

    def start_command(self, name, *arguments):
        self.start_process(name, [self.binary, *arguments, "--network", self.directory])
        return self.processes[name]

    def get_admin_flags(self, peer, tls_directory="admin/operator"):
        return "--peer", self.instances[peer]["peerAddress"], "--tls-dir", tls_directory

    def get_key_address(self, keystore):
        return "0x" + json.loads((self.directory / keystore).read_text())["address"]

    def sign_action(self, file_name, *governor_numbers):
        for number in governor_numbers:
            self.check_command("governance", "sign", "--genesis", "genesis.toml", "--keystore", f"admin/governor-{number}.json", file_name)

    def submit_action(self, file_name, *draft_flags, governor_numbers=(1, 2)):
        self.check_command("governance", "draft", *draft_flags, "--output", file_name)
        self.sign_action(file_name, *governor_numbers)
        self.check_command("governance", "submit", file_name)

    def get_url(self, name, address_key="rpcAddress"):
        return "http://" + self.instances[name][address_key]

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def get_readiness(self, name):
        status, body = request_url(self.get_url(name, "metricsAddress") + "/readyz", timeout=2)
        return status, " ".join(body.decode().split())

    def is_ready(self, name):
        return self.get_readiness(name)[0] == 200

    def wait_until_ready(self, *names):
        for name in names:
            wait_until(lambda: self.is_ready(name), f"readiness of {name}", 40)

    def get_metric(self, name, series_prefix):
        """Returns the sum of the service's series that start with series_prefix."""
        lines = request_url(self.get_url(name, "metricsAddress") + "/metrics")[1].decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(series_prefix))

    def call_arbiter(self, method, *params, nodes=NODES):
        """Returns the first result from nodes, or raises the last node's error."""
        for name in nodes[:-1]:
            with contextlib.suppress(OSError):
                return call_rpc(self.get_url(name), "arbiter_" + method, *params)
        return call_rpc(self.get_url(nodes[-1]), "arbiter_" + method, *params)

    def get_counter(self, field):
        """Returns a field of arbiter_getSummary, or -1 if no replica answers."""
        try:
            return int(self.call_arbiter("getSummary")[field], 16)
        except OSError:
            return -1

    def get_roles(self):
        """Returns the leader's name and the followers' names."""
        wait_until(lambda: self.call_arbiter("getStatus")["leader"], "a leader", 10)
        leader = self.call_arbiter("getStatus")["leader"]
        return leader, [name for name in NODES if name != leader]

    def is_eliminated(self, address):
        return self.call_arbiter("getAccount", address)["eliminated"]

    def seal_epochs(self, last_epoch):
        """Starts or restarts the rollup node with epoch_limit = last_epoch, and waits for that seal."""
        if "rollup-1" in self.processes:
            self.stop_services("rollup-1", signal_number=signal.SIGTERM)
        self.set_config("rollup-1", epoch_limit=last_epoch)
        self.start_services("rollup-1")
        self.wait_until_ready("rollup-1")
        wait_until(lambda: self.get_counter("sealedEpoch") >= last_epoch, f"seal of epoch {last_epoch}", 40)

    def get_checkpoints(self, epoch):
        encoded = call_rpc(self.get_url("rollup-1"), "rollup_getEpochs", hex(epoch), "0x1")[0]["checkpoints"]
        return ["0x" + encoded[offset : offset + 64] for offset in range(2, len(encoded), 64)]

    def sign_submission(self, identity, body, definition, *values):
        digest = compute_keccak(b"\x19\x01" + self.domain_separator + hash_struct(definition, identity.address, *values))
        return {"sender": identity.address, "signature": identity.sign_digest(digest), **body}

    def sign_proposals(self, identity, parent, checkpoint_lists):
        nonce, type_hash = hex(random.getrandbits(63)), hash_type("Propose(address sender,bytes32 claimId,uint64 nonce)")
        struct_hashes = compute_keccak_batch(
            [b"".join(map(encode_word, (type_hash, identity.address, compute_claim_id(parent, checkpoints), nonce))) for checkpoints in checkpoint_lists]
        )
        digests = compute_keccak_batch([b"\x19\x01" + self.domain_separator + struct_hash for struct_hash in struct_hashes])
        return [
            {"sender": identity.address, "signature": identity.sign_digest(digest), "propose": {"parent": parent, "checkpoints": checkpoints, "nonce": nonce}}
            for digest, checkpoints in zip(digests, checkpoint_lists)
        ]

    def sign_proposal(self, identity, parent, checkpoints):
        return self.sign_proposals(identity, parent, [checkpoints])[0]

    def deposit_bond(self, address):
        deposit = {"depositId": generate_hash(), "account": address, "amount": hex(BOND)}
        return self.call_arbiter(
            "submit",
            self.sign_submission(
                self.custodian, {"deposit": deposit}, "Deposit(address sender,bytes32 depositId,address account,uint256 amount)", *deposit.values()
            ),
        )

    def create_bonded_identity(self):
        identity = Identity()
        self.deposit_bond(identity.address)
        return identity

    def propose_claim(self, identity, parent, checkpoints):
        return self.call_arbiter("submit", self.sign_proposal(identity, parent, checkpoints))

    def propose_wrong_claim(self, epoch=1, parent=None, segment=7):
        """Proposes a claim that is wrong from index segment on, with a new bonded identity."""
        checkpoints = corrupt_checkpoints(self.get_checkpoints(epoch), segment)
        return self.propose_claim(self.create_bonded_identity(), parent or self.genesis_id, checkpoints)

    def submit_batch(self, node, submissions):
        """Returns "accepted" or the error's reason for each submission."""
        status, body = request_url(self.get_url(node), make_submit_batch(submissions))
        check_condition(status == 200, f"batch to {node}: HTTP status {status}, expected 200")
        replies = sorted(json.loads(body), key=lambda reply: reply["id"])
        return [reply["error"]["data"]["reason"] if "error" in reply else "accepted" for reply in replies]


class SmallDeployment(Deployment):
    """A Deployment with 10 segments of 6 blocks in an epoch, and with timeouts for a loaded machine."""

    command_timeout_s, command_environment, node_settings = 150, {"ARBITER_TIMEOUT": "140s"}, {"election_timeout": "3s"}

    def __init__(self, init_flags):
        super().__init__("--blocks-per-epoch 60 --blocks-per-segment 6 " + init_flags)


class _LoopbackServer(socketserver.ThreadingTCPServer):
    daemon_threads, request_queue_size = True, 64

    def __init__(self, handler_class):
        super().__init__(("127.0.0.1", 0), handler_class)
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self.url = "http://" + self.address
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def handle_error(self, request, client_address):
        if not isinstance(sys.exc_info()[1], OSError):
            super().handle_error(request, client_address)


class TcpProxy(_LoopbackServer):
    """Discards all bytes while is_dropping. Afterwards it closes the connections that lost bytes."""

    def __init__(self, target_address):
        self.target_port, self.is_dropping = int(target_address.split(":")[1]), False
        super().__init__(None)

    def finish_request(self, client, _):
        with socket.create_connection(("127.0.0.1", self.target_port)) as target:
            destinations, has_dropped = {client: target, target: client}, False
            for connection in destinations:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while self.is_dropping or not has_dropped:
                for source in select.select(list(destinations), [], [], 0.1)[0]:
                    if not (data := source.recv(1 << 18)):
                        return
                    has_dropped |= self.is_dropping
                    if not has_dropped:
                        destinations[source].sendall(data)


class _RollupHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_reply(*self.server.handle_get(self.path))

    def do_POST(self):
        status, reply = self.server.handle_message(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_reply(status, json.dumps(reply).encode())

    def send_reply(self, status, body):
        self.send_response(status or 502)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def make_rpc_error(call, code, message):
    return {"jsonrpc": "2.0", "id": call.get("id"), "error": {"code": code, "message": message}}


class RollupProxy(_LoopbackServer):
    """Forwards HTTP requests to the deployment's rollup node, and becomes the rollup_url of the services in names."""

    def __init__(self, deployment, *names):
        self.target_url = deployment.get_url("rollup-1")
        super().__init__(_RollupHandler)
        deployment.enter_context(self)
        for name in names:
            deployment.set_config(name, rollup_url=self.url)

    def handle_get(self, path):
        return request_url(self.target_url + path)

    def handle_message(self, message):
        """Returns the HTTP status and the JSON-RPC reply to one call or batch."""
        status, body = request_url(self.target_url, message)
        return status, json.loads(body) if status == 200 else make_rpc_error({}, -32000, f"upstream HTTP status {status}")


def find_tool(name):
    """Returns the path of a program in PROGRAM_DIRECTORY, in the checkout's bin directory or on PATH."""
    path = shutil.which(name, path=os.pathsep.join((os.environ.get("PROGRAM_DIRECTORY", "bin"), "bin", os.environ["PATH"])))
    check_condition(path, f"{name} is not in PROGRAM_DIRECTORY, bin or PATH; run scripts/install-test-tools")
    return Path(path).resolve()


def encode_rlp(value):
    if isinstance(value, int):
        value = value.to_bytes((value.bit_length() + 7) // 8, "big")
    offset, payload = (0x80, value) if isinstance(value, bytes) else (0xC0, b"".join(map(encode_rlp, value)))
    if offset == 0x80 and len(payload) == 1 and payload[0] < 0x80:
        return payload
    length = len(payload).to_bytes((len(payload).bit_length() + 7) // 8, "big")
    return (bytes([offset + len(payload)]) if len(payload) < 56 else bytes([offset + 55 + len(length)]) + length) + payload


def encode_call(signature, *values):
    return hash_type(signature)[:4] + b"".join(map(encode_word, values))


class L1Chain:
    """A geth on loopback with default RPC limits, whose blocks this class builds. Finality is two blocks behind the head.

    Each block has one transaction that consumes gas, so that the base fee moves toward target_base_fee by up to 12.5%.
    While is_excluding_pool, blocks omit the node's pending transactions, as if those did not propagate.
    """

    BLOCK_GAS_LIMIT = 16_000_000

    def __init__(self, deployment, base_fee):
        self.target_base_fee, self.block_interval, self.is_excluding_pool = base_fee, 0.1, False
        self.funder, self.gas_consumer, self.stop_event, self.block_lock = Identity(), Identity(), threading.Event(), threading.RLock()
        lock, port = reserve_ports()
        deployment.enter_context(lock)
        geth, directory = find_tool("geth"), Path(tempfile.mkdtemp(dir=SCRATCH))
        self.url, self.ipc_path = f"http://127.0.0.1:{port}", str(directory / "geth.ipc")
        genesis = json.loads(subprocess.run([geth, "--dev", "dumpgenesis"], capture_output=True, check=True, timeout=60).stdout)
        genesis["config"].update(chainId=L1_CHAIN_ID, amsterdamTime=None, bogotaTime=None)
        genesis.update(gasLimit=hex(self.BLOCK_GAS_LIMIT), baseFeePerGas=hex(base_fee))
        genesis["alloc"].update({identity.address: {"balance": hex(10**9 * ETHER)} for identity in (self.funder, self.gas_consumer)})
        (directory / "genesis.json").write_text(json.dumps(genesis))
        (directory / "config.toml").write_text('[Node.P2P]\nListenAddr = ""\n')
        subprocess.run([geth, "--datadir", directory, "init", directory / "genesis.json"], capture_output=True, check=True, timeout=60)
        deployment.start_process(
            "geth",
            [
                geth,
                "--config",
                directory / "config.toml",
                "--datadir",
                directory,
                "--ipcpath",
                self.ipc_path,
                *f"--networkid {L1_CHAIN_ID} --syncmode full --cache 64 --nodiscover --maxpeers 0 --nat none --authrpc.port 0 "
                f"--miner.gaslimit {self.BLOCK_GAS_LIMIT} --http --http.addr 127.0.0.1 --http.port {port} --http.api eth,net,txpool".split(),
            ],
        )
        wait_until(lambda: request_url(self.url)[0] == 200 and os.path.exists(self.ipc_path), "start of geth", 60)
        thread = threading.Thread(target=self._produce_blocks, daemon=True)
        thread.start()
        deployment.callback(thread.join)
        deployment.callback(self.stop_event.set)

    def _call_ipc(self, method, *params):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(20)
            connection.connect(self.ipc_path)
            connection.sendall(json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode())
            reply = json.loads(connection.makefile().readline())
        if "error" in reply:
            raise OSError(reply["error"])

    def _produce_blocks(self):
        for _ in range(5000):
            if self.stop_event.wait(self.block_interval):
                return
            with contextlib.suppress(OSError):
                self.build_block()

    def build_block(self):
        with self.block_lock:
            head = self.get_block()
            half_limit = self.BLOCK_GAS_LIMIT // 2
            base_fee = int(head["baseFeePerGas"], 16) * (1 + (int(head["gasUsed"], 16) / half_limit - 1) / 8)
            transactions, free_gas = [], self.BLOCK_GAS_LIMIT
            for by_nonce in () if self.is_excluding_pool else call_rpc(self.url, "txpool_content")["pending"].values():
                for _, pending in sorted(by_nonce.items(), key=lambda item: int(item[0])):
                    if int(pending["nonce"], 16) < self.get_nonce(pending["from"]):
                        continue
                    if int(pending["maxFeePerGas"], 16) <= base_fee or int(pending["gas"], 16) > free_gas - 100_000:
                        break
                    transactions.append(call_rpc(self.url, "eth_getRawTransactionByHash", pending["hash"]))
                    free_gas -= int(pending["gas"], 16)
            consumed_gas = max(100_000, min(free_gas, int(half_limit * (1 + 8 * (self.target_base_fee / base_fee - 1)))))
            transactions.append(self.sign_transaction(self.gas_consumer, "0x", data=b"\xfe", gas=consumed_gas))
            attributes = {
                "timestamp": hex(max(int(head["timestamp"], 16) + 1, int(time.time()))),
                "prevRandao": generate_hash(),
                "withdrawals": [],
                "suggestedFeeRecipient": self.gas_consumer.address,
                "parentBeaconBlockRoot": generate_hash(),
            }
            self._call_ipc("testing_commitBlockV1", attributes, transactions, None)
            finalized_hash = self.get_block(hex(max(0, int(head["number"], 16) - 1)))["hash"]
            self._call_ipc(
                "engine_forkchoiceUpdatedV3",
                {"headBlockHash": self.get_block()["hash"], "safeBlockHash": finalized_hash, "finalizedBlockHash": finalized_hash},
                None,
            )

    def sign_transaction(self, identity, recipient, value=0, data=b"", gas=21_000, nonce=None):
        """Returns a type 2 transaction with a tip of 1 gwei."""
        nonce = self.get_nonce(identity.address) if nonce is None else nonce
        fields = [L1_CHAIN_ID, nonce, GWEI, 2000 * GWEI, gas, bytes.fromhex(recipient[2:]), value, data, []]
        signature = identity.sign_digest(compute_keccak(b"\x02" + encode_rlp(fields)))
        return "0x02" + encode_rlp([*fields, int(signature[130:], 16) - 27, int(signature[2:66], 16), int(signature[66:130], 16)]).hex()

    def send_transactions(self, identity, *arguments_list):
        """Sends one transaction for each dictionary of arguments of sign_transaction, and requires that all succeed."""
        first_nonce = self.get_nonce(identity.address)
        hashes = [
            call_rpc(self.url, "eth_sendRawTransaction", self.sign_transaction(identity, nonce=first_nonce + index, **arguments))
            for index, arguments in enumerate(arguments_list)
        ]
        wait_until(lambda: self.get_nonce(identity.address) == first_nonce + len(hashes), "inclusion of L1 transactions", 30)
        for transaction_hash in hashes:
            check_condition(call_rpc(self.url, "eth_getTransactionReceipt", transaction_hash)["status"] == "0x1", "an L1 transaction reverted")

    def fund_accounts(self, amounts):
        self.send_transactions(self.funder, *({"recipient": address, "value": amount} for address, amount in amounts.items()))

    def get_block(self, tag="latest"):
        return call_rpc(self.url, "eth_getBlockByNumber", tag, False)

    def get_nonce(self, address, tag="latest"):
        return int(call_rpc(self.url, "eth_getTransactionCount", address, tag), 16)

    def get_balance(self, address):
        return int(call_rpc(self.url, "eth_getBalance", address, "latest"), 16)

    def read_words(self, address, signature, *values):
        output = call_rpc(self.url, "eth_call", {"to": address, "data": "0x" + encode_call(signature, *values).hex()}, "latest")
        return [int(output[offset : offset + 64], 16) for offset in range(2, len(output), 64)]


class L1Deployment(SmallDeployment):
    """A deployment with a vault and a portal on an L1Chain. The relayer, the monitor and the guardian each have service_balance."""

    def __init__(self, init_flags, base_fee=10 * GWEI, service_balance=ETHER, withdrawal_delay="1h"):
        super().__init__(init_flags)
        self.base_fee, self.service_balance, self.withdrawal_delay = base_fee, service_balance, withdrawal_delay

    def _prepare_custody(self):
        self.l1 = L1Chain(self, self.base_fee)
        return {"--l1-chain-id": L1_CHAIN_ID, "--l1-url": self.l1.url}

    def _bond_agents(self):
        with open(self.directory / "network.toml", "a") as network_file:
            network_file.write(f'l1_url = "{self.l1.url}"\n')
        payers = (self.instances["relayer-1"]["signer"], self.instances["monitor-1"]["signer"], self.get_key_address("admin/guardian.json"))
        self.l1.fund_accounts(
            {**dict.fromkeys(payers, self.service_balance), **{self.get_key_address(f"admin/{name}.json"): 100 * ETHER for name in ("l1-owner", "user")}}
        )
        self.check_command("l1", "deploy", "--keystore", "admin/l1-owner.json", "--portal-balance", "10ETH", "--withdrawal-delay", self.withdrawal_delay)
        self.contracts = json.loads(self.check_command("l1", "status", "--json"))
        super()._bond_agents()
        wait_until(lambda: self.get_counter("depositCount") == 2, "credit of the agents' deposits", 30)
        self.l1.block_interval = 0.5
        self.set_config("relayer-1", poll_interval="200ms")

    def deposit_bond(self, address):
        self.l1.send_transactions(
            self.l1.funder, {"recipient": self.contracts["bondVault"], "value": BOND, "data": encode_call("deposit(address)", address), "gas": 200_000}
        )

    def get_relayed_epoch(self):
        return self.l1.read_words(self.contracts["rootRelay"], "nextEpoch()")[0] - 1

    def is_portal_paused(self):
        return self.l1.read_words(self.contracts["portal"], "paused()")[0] == 1

    def resolve_epochs(self, last_epoch):
        self.seal_epochs(last_epoch)
        if "proposer-1" not in self.processes:
            self.start_services("proposer-1")
        wait_until(lambda: self.get_counter("resolvedEpoch") >= last_epoch, f"resolution of epoch {last_epoch}", 60)
