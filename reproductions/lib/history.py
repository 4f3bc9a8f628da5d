"""The three-host layout of `arbiter init --hosts` in private namespaces, with fault injection and recording clients.

Each host has its own ext4 file system on a loop device, so a power loss drops unsynced writes. Each process has its own
group ID, which nft copies to the connection mark, so a partition can select any process and direction. It needs root.
"""

import atexit
import base64
import contextlib
import fcntl
import functools
import hashlib
import http.client
import json
import os
import re
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path


def enter_namespaces():
    """Executes the script again in new network, mount and PID namespaces, whose end releases every process and mount."""
    if os.environ.get("HISTORY_NAMESPACES") != "1":
        os.environ.update(HISTORY_NAMESPACES="1", GOMAXPROCS="2", PYTHONDONTWRITEBYTECODE="1")
        os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


from lib.harness import SCRATCH, build
from lib.reports import Identity, compute_keccak, encode_rlp, encode_word

HOSTS = ("127.0.0.11", "127.0.0.12", "127.0.0.13")
ETHER, ZERO_ADDRESS, ZERO_HASH = 10**18, "0x" + "00" * 20, "0x" + "00" * 32
EXPIRY_PREFIX = 0x455850
MESSAGE_PASSER = "0x4200000000000000000000000000000000000016"
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
TYPE_DEFINITIONS = {
    line.split("(")[0]: line
    for line in """
EIP712Domain(string name,string version,uint256 chainId,bytes32 salt)
Seal(address sender,uint64 epoch,bytes32 inputsRoot)
Deposit(address sender,bytes32 depositId,address account,uint256 amount)
Propose(address sender,bytes32 claimId,uint64 nonce)
ProveFault(address sender,Receipt receipt,bytes32[] targets)
ProveValidity(address sender,bytes32 claimId,Receipt[] receipts)
Withdraw(address sender,uint64 version)
Governance(address sender,bytes32 action)
ChangeParameters(uint64 number,Parameters parameters)
CancelChange(uint64 number,uint64 changeNumber)
RevokeKeys(uint64 number,address[] keys,bool compromised,address[] executors,address[] vanguards)
CombinedAction(uint64 number,RevokeKeys[] revoke,Parameters[] change,bool withoutVanguards,Signers[] signerSets,\
bytes32[] revokeCertificates,bytes32[] spentWithdrawals)
Parameters(uint64 windowMs,uint64 fallbackWindowMs,uint256 bond,uint64 maxExtraProposals,address sequencer,address custodian,address treasury,\
uint64 governorThreshold,address[] executors,address[] vanguards,address[] governors,address[] bridges,address[] monitors,address[] guardians)
Release(address sender,bytes32 withdrawalHash,uint64 epoch,address target,uint256 value,bool imported,uint64 nonce)
BridgeControl(address sender,string action,uint64 version,uint64 epoch,string note)
Receipt(uint64 epoch,uint64 segment,bytes32 inputsRoot,bytes32 preRoot,bytes32 postRoot,address beneficiary)
Root(uint64 epoch,uint64 l2BlockNumber,bytes32 root,bytes32 claimId)
Signers(uint64 version,address[] signers)
Transition(uint64 epoch,uint64 l2BlockNumber,bytes32 parentRoot,bytes32 root,bytes32 claimId)
Challenge(address sender,bytes32 challenge)""".strip().splitlines()
}


def list_fields(type_name):
    return [field.split() for field in TYPE_DEFINITIONS[type_name][len(type_name) + 1 : -1].split(",")]


@functools.cache
def hash_type(type_name):
    referenced = sorted({field_type.removesuffix("[]") for field_type, _ in list_fields(type_name)} & set(TYPE_DEFINITIONS))
    return compute_keccak("".join(TYPE_DEFINITIONS[name] for name in (type_name, *referenced)).encode())


def encode_value(type_name, value):
    """Returns the EIP-712 word of value. For a struct that is its struct hash."""
    if type_name.endswith("[]"):
        return compute_keccak(b"".join(encode_value(type_name[:-2], item) for item in value or ()))
    if type_name in TYPE_DEFINITIONS:
        return compute_keccak(hash_type(type_name) + b"".join(encode_value(kind, value[name]) for kind, name in list_fields(type_name)))
    return compute_keccak(value.encode()) if type_name == "string" else encode_word(value)


def compute_claim_id(parent, checkpoints):
    return "0x" + hashlib.sha256(bytes.fromhex("".join(value[2:] for value in (parent, *checkpoints)))).hexdigest()


def split_checkpoints(encoded):
    return ["0x" + encoded[offset : offset + 64] for offset in range(2, len(encoded), 64)]


def hash_withdrawal(withdrawal):
    data = bytes.fromhex(withdrawal["data"][2:])
    words = [*(withdrawal[name] for name in ("nonce", "sender", "target", "value", "gasLimit")), 192, len(data)]
    return "0x" + compute_keccak(b"".join(map(encode_word, words)) + data + bytes(-len(data) % 32)).hex()


def sign_transaction(identity, chain_id, nonce, recipient, value, data=b""):
    """Returns a type 2 transaction in hex, and its hash."""
    fields = [chain_id, nonce, 0, 0, 200_000, bytes.fromhex(recipient[2:]), value, data, []]
    signature = identity.sign_digest(compute_keccak(b"\x02" + encode_rlp(fields)))
    encoded = b"\x02" + encode_rlp([*fields, int(signature[130:], 16) - 27, int(signature[2:66], 16), int(signature[66:130], 16)])
    return "0x" + encoded.hex(), "0x" + compute_keccak(encoded).hex()


def encode_withdrawal_call(target, data=b""):
    return bytes.fromhex("c2b3e5ac") + b"".join(map(encode_word, (target, 2_000_000, 96, len(data)))) + data + bytes(-len(data) % 32)


class Domain:
    """Signs submissions from the type definitions in docs/reference/api.md alone."""

    def __init__(self, chain_id, genesis_hash):
        self.separator = encode_value("EIP712Domain", {"name": "Arbiter", "version": "1", "chainId": chain_id, "salt": genesis_hash})

    def compute_digest(self, struct_hash):
        return compute_keccak(b"\x19\x01" + self.separator + struct_hash)

    @staticmethod
    def hash_action(action):
        number, change, revoke = action["number"], action.get("change"), action.get("revoke")
        if (change and revoke) or action.get("spentWithdrawals") or action.get("withoutVanguards"):
            return encode_value(
                "CombinedAction",
                {
                    "number": number,
                    "revoke": [{"number": number, **revoke}] if revoke else [],
                    "change": [change] if change else [],
                    "signerSets": [],
                    "withoutVanguards": action.get("withoutVanguards", False),
                    "revokeCertificates": [],
                    "spentWithdrawals": action.get("spentWithdrawals"),
                },
            )
        if change:
            return encode_value("ChangeParameters", {"number": number, "parameters": change})
        if revoke:
            return encode_value("RevokeKeys", {"number": number, **revoke})
        return encode_value("CancelChange", {"number": number, "changeNumber": action["cancel"]})

    def sign_submission(self, identity, kind, body):
        """Returns the submission and its ID."""
        fields = {"sender": identity.address, **body}
        if kind == "propose":
            fields["claimId"] = compute_claim_id(body["parent"], body["checkpoints"])
        if kind == "governance":
            fields["action"] = self.hash_action(body)
        digest = self.compute_digest(encode_value(kind[0].upper() + kind[1:], fields))
        return {"sender": identity.address, "signature": identity.sign_digest(digest), kind: body}, "0x" + digest.hex()


def load_keystore(path):
    """Returns the Identity of a temporary keystore that `arbiter init` wrote for this deployment. It needs openssl."""
    keystore = json.loads(path.read_text())["crypto"]
    parameters = keystore["kdfparams"]
    secret = hashlib.scrypt(path.with_suffix(".password").read_bytes().splitlines()[0], salt=bytes.fromhex(parameters.pop("salt")), maxmem=2**30, **parameters)
    private_key = subprocess.run(
        ["openssl", "enc", "-d", "-aes-128-ctr", "-K", secret[:16].hex(), "-iv", keystore["cipherparams"]["iv"]],
        input=bytes.fromhex(keystore["ciphertext"]),
        capture_output=True,
        check=True,
        timeout=30,
    ).stdout
    return Identity(int.from_bytes(private_key, "big"))


class WebSocket:
    """A minimal RFC 6455 client."""

    def __init__(self, address, tls_context, timeout):
        host, port = address.split(":")
        self.connection = tls_context.wrap_socket(socket.create_connection((host, int(port)), timeout), server_hostname=host)
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.connection.sendall(
            (
                f"GET / HTTP/1.1\r\nHost: {address}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
                f"Sec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\n\r\n"
            ).encode()
        )
        self.reader = self.connection.makefile("rb")
        if b" 101 " not in (status_line := self.reader.readline()):
            raise OSError(f"WebSocket upgrade: {status_line!r}")
        while self.reader.readline().strip():
            pass

    def send_message(self, message):
        payload = json.dumps(message).encode()
        size = len(payload)
        length = bytes([0x80 | size]) if size < 126 else struct.pack(">BH", 0xFE, size) if size < 65536 else struct.pack(">BQ", 0xFF, size)
        self.connection.sendall(b"\x81" + length + bytes(4) + payload)

    def _read_bytes(self, count):
        if len(data := self.reader.read(count)) < count:
            raise OSError("WebSocket ended without a close frame")
        return data

    def receive_message(self):
        message = b""
        while True:
            flags, size = self._read_bytes(2)
            payload = self._read_bytes(size if size < 126 else int.from_bytes(self._read_bytes(2 if size == 126 else 8), "big"))
            if flags & 15 == 8:
                raise OSError(f"WebSocket close code {int.from_bytes(payload[:2], 'big')}: {payload[2:].decode(errors='replace')}")
            if flags & 15 == 9:
                self.connection.sendall(bytes([0x8A, 0x80 | len(payload)]) + bytes(4) + payload)
                continue
            message += payload
            if flags & 0x80:
                return json.loads(message)

    def close(self):
        self.reader.close()
        self.connection.close()


class Client:
    """Sends JSON-RPC calls over persistent connections and records each. One thread owns it."""

    def __init__(self, cluster, name, timeout=2.0, uses_websocket=False, is_recorded=True):
        self.cluster, self.name, self.timeout, self.uses_websocket, self.is_recorded, self.connections = cluster, name, timeout, uses_websocket, is_recorded, {}

    def _exchange(self, target, message, path=None):
        address, is_replica = self.cluster.instances[target]["rpcAddress"], target.startswith("node")
        key = (target, self.uses_websocket and is_replica and not path)
        try:
            if key not in self.connections:
                self.connections[key] = (
                    WebSocket(address, self.cluster.tls_context, self.timeout)
                    if key[1]
                    else http.client.HTTPSConnection(address, timeout=self.timeout, context=self.cluster.tls_context)
                    if is_replica
                    else http.client.HTTPConnection(address, timeout=self.timeout)
                )
            connection = self.connections[key]
            if key[1]:
                connection.send_message(message)
                return connection.receive_message()
            connection.request("GET" if path else "POST", path or "/", None if path else json.dumps(message).encode(), {"Content-Type": "application/json"})
            response = connection.getresponse()
            body = response.read()
            if path and response.status in (200, 404):
                return {"result": json.loads(body) if response.status == 200 else None, "cache": response.getheader("Cache-Control")}
            if response.status != 200:
                raise OSError(f"HTTP status {response.status}: {body[:120]!r}")
            return json.loads(body)
        except (OSError, http.client.HTTPException) as error:
            if key in self.connections:
                self.connections.pop(key).close()
            return {"failure": repr(error)[:200]}

    def call_batch(self, target, calls, path=None):
        """Sends [(method, params, annotations)], and returns one record each, with `result`, `error` or `failure`."""
        requests = [{"jsonrpc": "2.0", "id": index, "method": method, "params": params} for index, (method, params, _) in enumerate(calls)]
        start = time.monotonic()
        reply = self._exchange(target, requests if len(requests) > 1 else requests[0], path)
        end = time.monotonic()
        replies = sorted(reply, key=lambda item: item["id"]) if isinstance(reply, list) else [reply] * len(calls)
        records = [
            {
                "type": "call",
                "client": self.name,
                "target": target,
                "method": method,
                "params": params,
                "start": start,
                "end": end,
                **annotations,
                **{key: item[key] for key in ("result", "error", "failure", "cache") if key in item},
            }
            for (method, params, annotations), item in zip(calls, replies)
        ]
        for record in records if self.is_recorded else ():
            self.cluster.write_record(record)
        return records

    def call_method(self, target, method, *params, **annotations):
        return self.call_batch(target, [(method, list(params), annotations)])[0]

    def get_result(self, targets, method, *params, timeout=40):
        """Returns the first result from any of targets, or raises TimeoutError."""
        deadline = time.monotonic() + timeout
        while True:
            for target in targets:
                if "result" in (record := self.call_method(target, method, *params)):
                    return record["result"]
            if time.monotonic() > deadline:
                raise TimeoutError(f"{method}{str(params)[:80]} on {targets}: {record.get('error') or record.get('failure')}")
            time.sleep(0.1)


def get_reason(record):
    data = record.get("error", {}).get("data")
    return data.get("reason") if isinstance(data, dict) else None


def run_program(*command, **options):
    result = subprocess.run([str(part) for part in command], capture_output=True, text=True, timeout=90, **options)
    if result.returncode:
        raise RuntimeError(f"{command[:3]}: exit status {result.returncode}: {result.stderr[-400:]}")
    return result.stdout


class Cluster:
    """Generates the deployment under output_directory. A supervisor restarts each process that exits by itself after 1 s."""

    def __init__(self, output_directory, init_flags, has_non_voter=False):
        self.binary, self.output_directory = build("arbiter"), Path(output_directory).resolve()
        self.memory_directory = self.output_directory / "memory"
        self.memory_directory.mkdir(parents=True)
        run_program("mount", "-t", "tmpfs", "-o", f"size={500 * len(HOSTS)}m", "tmpfs", self.memory_directory)
        self.directory, self.processes, self.exit_counts, self.partitions = self.memory_directory / "deployment", {}, {}, {}
        self.record_lock, self.process_lock, self.partition_lock = threading.Lock(), threading.RLock(), threading.Lock()
        self.history_file, self.is_closed = open(self.output_directory / "history.jsonl", "w"), False
        run_program(self.binary, "init", "--dir", self.directory, "--hosts", ",".join(HOSTS), *init_flags)
        if has_non_voter:
            run_program(self.binary, "init", "--dir", self.directory, "--add-non-voting-node", HOSTS[1])
        self.manifest = json.loads((self.directory / "deployment.json").read_text())
        self.instances = {item["name"]: {**item, "gid": 2001 + index} for index, item in enumerate(self.manifest["instances"])}
        self.tls_context = ssl.create_default_context(cafile=self.directory / "ca.crt")
        for host in HOSTS:
            self.get_mount_point(host).mkdir()
            run_program("truncate", "-s", "384M", self.get_image(host))
            run_program("mkfs.ext4", "-q", "-m", "0", "-b", "4096", "-I", "256", "-N", "8192", "-J", "size=8", self.get_image(host))
            self.mount_volume(host)
            run_program("cp", "-a", f"{self.directory}/hosts/{host}/.", self.get_mount_point(host))
        self._load_rules()
        threading.Thread(target=self._supervise_processes, daemon=True).start()

    def write_record(self, record):
        line = json.dumps(record, separators=(",", ":")) + "\n"
        with self.record_lock:
            if not self.is_closed:
                self.history_file.write(line)

    def write_note(self, note_type, **fields):
        self.write_record({"type": note_type, "time": time.monotonic(), "clock": time.strftime("%T"), **fields})

    def list_names(self, service=None, host=None):
        return [name for name, item in self.instances.items() if service in (None, item["service"]) and host in (None, item["host"])]

    def get_mount_point(self, host):
        return self.memory_directory / host

    def get_image(self, host):
        return self.memory_directory / f"{host}.img"

    def get_path(self, name, relative_path="data"):
        return self.get_mount_point(self.instances[name]["host"]) / name / relative_path

    def mount_volume(self, host):
        run_program("mount", "-o", "loop", self.get_image(host), self.get_mount_point(host))

    def unmount_volume(self, host):
        for _ in range(50):
            with contextlib.suppress(RuntimeError):
                return run_program("umount", self.get_mount_point(host))
            time.sleep(0.1)
        run_program("umount", self.get_mount_point(host))

    def sync_volumes(self):
        for host in HOSTS:
            run_program("sync", "-f", self.get_mount_point(host))

    def set_config(self, name, **values):
        path = self.get_path(name, "config.toml")
        text = path.read_text()
        for key, value in values.items():
            text, count = re.subn(rf"(?m)^{key} = .*$", f"{key} = {json.dumps(value)}", text, count=1)
            if count != 1:
                raise KeyError(f"config.toml of {name} has no key {key}")
        path.write_text(text)

    def run_command(self, *arguments, timeout=40):
        return subprocess.run(
            [self.binary, *map(str, arguments)],
            cwd=self.directory,
            capture_output=True,
            text=True,
            timeout=timeout + 20,
            env={**os.environ, "ARBITER_NETWORK": str(self.directory), "ARBITER_TIMEOUT": f"{timeout}s"},
        )

    def read_log(self, name):
        return (self.output_directory / f"{name}.log").read_text(errors="replace")

    def start_services(self, *names):
        with self.process_lock:
            for name in names:
                if name in self.processes and self.processes[name].poll() is None:
                    continue
                self.write_note("start", name=name)
                with open(self.output_directory / f"{name}.log", "ab") as log_file:
                    self.processes[name] = subprocess.Popen(
                        [self.binary, self.instances[name]["service"], "--config", self.get_path(name, "config.toml")],
                        stdout=log_file,
                        stderr=log_file,
                        group=self.instances[name]["gid"],
                    )

    def signal_services(self, names, signal_number):
        with self.process_lock:
            for name in names:
                if name in self.processes:
                    self.processes[name].send_signal(signal_number)

    def stop_services(self, *names, signal_number=signal.SIGKILL):
        with self.process_lock:
            processes = {name: self.processes.pop(name) for name in names if name in self.processes}
        processes, start = {name: process for name, process in processes.items() if process.poll() is None}, time.monotonic()
        for process in processes.values():
            process.send_signal(signal_number)
        for name, process in processes.items():
            try:
                status = process.wait(max(1, start + 30 - time.monotonic()))
            except subprocess.TimeoutExpired:
                process.send_signal(signal.SIGQUIT)
                time.sleep(0.5)
                process.kill()
                process.wait(20)
                status = "timeout"
            self.write_note("stop", name=name, signal=int(signal_number), status=status, duration=time.monotonic() - start)

    def _supervise_processes(self):
        while not self.is_closed:
            time.sleep(1)
            with self.process_lock:
                for name, process in list(self.processes.items()):
                    if process.poll() is not None:
                        self.exit_counts[name] = self.exit_counts.get(name, 0) + 1
                        log = self.read_log(name)[-200_000:]
                        self.write_note(
                            "exit",
                            name=name,
                            status=process.returncode,
                            log=(re.findall(r"(?m)^(?:panic|fatal error):.*", log)[-1:] if process.returncode == 2 else None) or log.splitlines()[-1:],
                        )
                        self.start_services(name)

    def get_readiness(self, name):
        """Returns "" if /readyz answers 200, and otherwise the cause."""
        connection = http.client.HTTPConnection(self.instances[name]["metricsAddress"], timeout=2)
        try:
            connection.request("GET", "/readyz")
            response = connection.getresponse()
            return "" if response.status == 200 else " ".join(response.read().decode().split())[:400]
        except (OSError, http.client.HTTPException) as error:
            return repr(error)
        finally:
            connection.close()

    def wait_until_ready(self, names, timeout=45):
        """Returns {name: cause} for the services that were never ready within timeout seconds, or that exited four times."""
        deadline, causes, exit_counts = time.monotonic() + timeout, dict.fromkeys(names), dict(self.exit_counts)
        while causes and time.monotonic() < deadline and any(self.exit_counts.get(name, 0) - exit_counts.get(name, 0) < 4 for name in causes):
            causes = {name: cause for name in causes if (cause := self.get_readiness(name))}
            time.sleep(0.1 if causes else 0)
        return causes

    def _load_rules(self):
        def format_listeners(names):
            return ", ".join(
                self.instances[name][key].replace(":", " . ")
                for name in names
                for key in ("rpcAddress", "peerAddress", "privateAddress", "metricsAddress")
                if key in self.instances[name]
            )

        def format_marks(names):
            return ", ".join(str(self.instances[name]["gid"]) for name in names)

        rules = []
        for sources, destinations, loss_percent in (link for links in self.partitions.values() for link in links):
            verdict = "drop" if loss_percent == 100 else f"numgen random mod 100 < {loss_percent} drop"
            rules += [
                f"ct direction original ct mark {{ {format_marks(sources)} }} ip daddr . tcp dport {{ {format_listeners(destinations)} }} {verdict}",
                f"ct direction reply ct mark {{ {format_marks(destinations)} }} ip saddr . tcp sport {{ {format_listeners(sources)} }} {verdict}",
            ]
        marks = [f"ct state new meta skgid {item['gid']} ct mark set {item['gid']}" for item in self.instances.values()]
        run_program(
            "nft",
            "-f",
            "-",
            input="\n".join(
                [
                    "table ip faults",
                    "delete table ip faults",
                    "table ip faults {",
                    "chain marks { type filter hook output priority 0;",
                    *marks,
                    "}",
                    "chain drops { type filter hook input priority 0;",
                    *rules,
                    "}",
                    "}",
                    "",
                ]
            ),
        )

    @contextlib.contextmanager
    def drop_packets(self, links):
        """Drops packets for each (source names, destination names, loss_percent) in links. The recording clients are not affected."""
        key = object()
        with self.partition_lock:
            self.partitions[key] = links
            self._load_rules()
        try:
            yield
        finally:
            with self.partition_lock:
                del self.partitions[key]
                self._load_rules()

    def cut_power(self, hosts):
        """Ends the processes of hosts, and discards all writes that ext4 has not committed."""
        names = [name for host in hosts for name in self.list_names(host=host)]
        with self.process_lock:
            self.signal_services(names, signal.SIGSTOP)
            time.sleep(0.02)
            for host in hosts:
                descriptor = os.open(self.get_mount_point(host), os.O_RDONLY)
                if os.major(os.fstat(descriptor).st_dev) != 7 or not os.path.ismount(self.get_mount_point(host)):
                    raise RuntimeError(f"{self.get_mount_point(host)} is not the mount point of a loop device")
                fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
                os.close(descriptor)
            self.stop_services(*names)
        for host in hosts:
            self.unmount_volume(host)
            self.mount_volume(host)

    def wipe_directory(self, name):
        shutil.rmtree(self.get_path(name), ignore_errors=True)
        self.write_note("wipe", name=name)

    def close(self):
        for host in HOSTS:
            if os.path.ismount(self.get_mount_point(host)):
                subprocess.run(["fsfreeze", "-u", self.get_mount_point(host)], capture_output=True)
        self.stop_services(*self.instances)
        with self.record_lock:
            self.is_closed = True
            self.history_file.close()
        subprocess.run(["umount", "-R", self.memory_directory], capture_output=True)


def start_small_cluster(init_flags, services, **rollup_settings):
    """Returns a running Cluster with epochs of 20 blocks and a bonded proposer, and a Client. Only the named services run."""
    cluster = Cluster(SCRATCH / "cluster", f"--blocks-per-epoch 20 --blocks-per-segment 5 --proof-cost 10ms {init_flags}".split())
    atexit.register(cluster.close)
    for name in cluster.list_names("rollup"):
        cluster.set_config(name, **rollup_settings)
    cluster.sync_volumes()
    cluster.start_services(*cluster.list_names("node"), *cluster.list_names("rollup"))
    cluster.wait_until_ready(cluster.list_names("node") + cluster.list_names("rollup"))
    if (result := cluster.run_command("apply")).returncode:
        raise RuntimeError(f"arbiter apply: {result.stderr}")
    cluster.start_services(*(names := [name for service in services for name in cluster.list_names(service)]))
    if causes := cluster.wait_until_ready(names, 40):
        raise RuntimeError(f"not ready after the start: {causes}")
    return cluster, Client(cluster, "client", 5)


def poll_until(predicate, timeout):
    """Returns the first true result of predicate within timeout seconds, or its last result."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def wait_until(predicate, description, timeout=40):
    if not (result := poll_until(predicate, timeout)):
        raise TimeoutError(f"timeout after {timeout} s: {description}")
    return result


def run_scenario(scenario):
    """Calls scenario(is_control), which returns (holds, expected, actual). Exits with 0 if it holds, 1 if not, and 2 if it raises."""
    enter_namespaces()
    try:
        holds, expected, actual = scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(0 if holds else 1)
