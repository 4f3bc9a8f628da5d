"""A cluster of any number of replicas in private network and mount namespaces, with disk and link faults. It needs root."""

import contextlib
import json
import os
import queue
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import traceback

if os.environ.get("REPLICATION_NAMESPACE") != "1":
    os.environ.update(REPLICATION_NAMESPACE="1", GOMAXPROCS="2")
    os.execvp("unshare", ["unshare", "-n", "-m", "sh", "-c", 'ip link set lo up; exec "$@"', "sh", sys.executable, "-u", *sys.argv])

from lib.harness import wait_until
from lib.reports import BOND, Deployment, compute_keccak, generate_hash, hash_struct, poll_until, request_url

IS_CONTROL = "--control" in sys.argv
FIFREEZE, FITHAW, EXT4_IOC_SHUTDOWN, EXT4_NO_LOG_FLUSH = 0xC0045877, 0xC0045878, 0x8004587D, 2
DEPOSIT_TYPE = "Deposit(address sender,bytes32 depositId,address account,uint256 amount)"
FIRST_GROUP_ID = 41000
START_TIME = time.monotonic()


def print_step(message):
    print(f"[{time.monotonic() - START_TIME:6.1f} s] {message}", flush=True)


def run_tool(*arguments, **options):
    return subprocess.run(list(map(str, arguments)), check=True, timeout=60, capture_output=True, text=True, **options).stdout


def run_reproduction(function):
    """function returns (promise_holds, expected, actual). The exit status is 0 if it holds, 1 if not, and 2 if the set-up fails."""
    try:
        promise_holds, expected, actual = function()
    except BaseException:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(0 if promise_holds else 1)


class DelayProxy:
    """Forwards loopback connections to target_address, and delays each direction by delay_s. It loses no byte."""

    def __init__(self, target_address):
        self.target_port, self.delay_s, self.listener = int(target_address.split(":")[1]), 0, socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def _accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                target = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for source, destination in ((client, target), (target, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks = queue.Queue(64)
                threading.Thread(target=self._read_chunks, args=(source, chunks), daemon=True).start()
                threading.Thread(target=self._write_chunks, args=(destination, chunks), daemon=True).start()

    def _read_chunks(self, source, chunks):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                chunks.put((time.monotonic() + self.delay_s, data))
        chunks.put((0, b""))

    def _write_chunks(self, destination, chunks):
        with contextlib.suppress(OSError):
            while (chunk := chunks.get())[1]:
                time.sleep(max(0, chunk[0] - time.monotonic()))
                destination.sendall(chunk[1])
            destination.shutdown(socket.SHUT_WR)


class Cluster(Deployment):
    """A deployment from `arbiter init init_flags`, with no process started."""

    # Each claim has 7,200 checkpoints, or 230 KB.
    LARGE_CLAIM_FLAGS = "--blocks-per-epoch 7200 --blocks-per-segment 1 --tx-per-block 1"

    def _start_cluster(self):
        flags = {
            "--custodian": self.custodian.address,
            "--epoch-interval": "0s",
            "--proof-cost": "10ms",
            "--blocks-per-epoch": 60,
            "--blocks-per-segment": 6,
            **dict(zip(self.init_flags[::2], self.init_flags[1::2])),
        }
        run_tool(self.binary, "init", "--dir", self.directory, *(f"{key}={value}" for key, value in flags.items()))
        self.volumes = {}
        self.load_instances()
        self.callback(self._release_resources)

    def _release_resources(self):
        for volume in self.volumes.values():
            volume.thaw_volume()
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait(30)
        for volume in self.volumes.values():
            volume.unmount_volume()
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, log_directory)

    def load_instances(self):
        super().load_instances()
        self.nodes = [name for name, instance in self.instances.items() if instance["service"] == "node"]

    def get_group_id(self, name):
        return FIRST_GROUP_ID + int(name.split("-")[-1]) if name in self.nodes else None

    def start_process(self, name, command):
        with open(self.directory / f"{name}.log", "ab") as log_file:
            self.processes[name] = subprocess.Popen(command, stdout=log_file, stderr=log_file, group=self.get_group_id(name))

    def start_replicas(self, *names):
        """Starts names, or all replicas, and waits until they are ready."""
        names = names or self.nodes
        self.start_services(*names)
        self.wait_until_ready(*names)
        config = self.call_arbiter("getConfig", nodes=names)
        self.genesis_id = config["genesisHash"]
        self.domain_separator = hash_struct(
            "EIP712Domain(string name,string version,uint256 chainId,bytes32 salt)",
            compute_keccak(b"Arbiter"),
            compute_keccak(b"1"),
            config["genesis"]["chainId"],
            self.genesis_id,
        )

    def get_data_path(self, name):
        return self.volumes[name].path / "data" if name in self.volumes else self.directory / name / "data"

    def move_out_of_instance(self, name):
        """Moves the data directory of a stopped replica out of its instance's directory, which `init --remove` renames."""
        if self.get_data_path(name).exists():
            self.get_data_path(name).rename(self.directory / f"{name}-data")
        self.set_config(name, data_dir=str(self.directory / f"{name}-data"))

    def insert_delay_proxies(self):
        """Returns a DelayProxy for each (source, target) pair of replicas. It must precede their start."""
        proxies = {(source, target): DelayProxy(self.instances[target]["peerAddress"]) for source in self.nodes for target in self.nodes if source != target}
        for (source, target), proxy in proxies.items():
            self.set_config(source, **{target: proxy.address})
        return proxies

    def get_roles(self):
        wait_until(lambda: self.call_arbiter("getStatus", nodes=self.nodes)["leader"], "a leader", 10)
        leader = self.call_arbiter("getStatus", nodes=self.nodes)["leader"]
        return leader, [name for name in self.nodes if name != leader]

    def call_replica(self, name, method, *params, timeout=10):
        """Returns (result, None), or (None, reason). The reason is "no_response" without a JSON-RPC response."""
        _, body = request_url(self.get_url(name), {"jsonrpc": "2.0", "id": 1, "method": "arbiter_" + method, "params": params}, timeout)
        try:
            reply = json.loads(body)
        except ValueError:
            return None, "no_response"
        return (None, reply["error"]["data"]["reason"]) if "error" in reply else (reply["result"], None)

    def sign_deposit(self, address=None, amount=BOND):
        deposit = {"depositId": generate_hash(), "account": address or generate_hash()[:42], "amount": hex(amount)}
        return self.sign_submission(self.custodian, {"deposit": deposit}, DEPOSIT_TYPE, *deposit.values())

    def propose_large_claims(self, size_mib, name="node-1"):
        """Makes about size_mib of claims pending in epoch 1, and returns their proposer. It needs LARGE_CLAIM_FLAGS."""
        if "rollup-1" not in self.processes:
            self.seal_epochs(1)
        identity, checkpoints = self.create_bonded_identity(), [generate_hash()] * 7199
        for _ in range(size_mib):
            outcomes = self.submit_batch(name, self.sign_proposals(identity, self.genesis_id, [[*checkpoints, generate_hash()] for _ in range(5)]))
            if set(outcomes) != {"accepted"}:
                time.sleep(1)
        return identity

    def change_deployment(self, *init_flags):
        """Runs `arbiter init init_flags`, starts the new replicas, and returns the result of `arbiter apply` with the signed action."""
        previous_nodes = self.nodes
        run_tool(self.binary, "init", "--dir", self.directory, *init_flags)
        self.load_instances()
        for name in set(self.nodes) - set(previous_nodes):
            self.move_out_of_instance(name)
            self.start_services(name)
        (self.directory / "action.toml").unlink(missing_ok=True)
        self.check_command("governance", "draft", "--deployment", "--output", "action.toml")
        self.sign_action("action.toml", 1, 2)
        return self.run_command("apply", "--timeout", "30s", "action.toml")

    def list_items(self, name, method):
        items, cursor = [], "0x0"
        while cursor:
            page = self.call_arbiter(method, cursor, nodes=[name])
            items, cursor = items + page["items"], page["next"]
        return items

    def measure_write_delay(self, names, timeout):
        """Returns the seconds until one of names acknowledges a deposit, or None after timeout."""
        start = time.monotonic()
        is_acknowledged = poll_until(lambda: any(self.call_replica(name, "submit", self.sign_deposit(), timeout=2)[0] for name in names), timeout)
        return time.monotonic() - start if is_acknowledged else None

    def inject_faults(self, name, *strace_flags):
        """Attaches strace to a replica. stop_injection detaches it."""
        tracer = f"strace-{name}"
        (self.directory / f"{tracer}.log").unlink(missing_ok=True)
        self.start_process(tracer, ["strace", "-f", "-o", os.devnull, *strace_flags, "-p", str(self.processes[name].pid)])
        wait_until(lambda: "attached" in self.read_log(tracer), f"attachment of strace to {name}", 10)

    def stop_injection(self, name):
        self.stop_services(f"strace-{name}", signal_number=signal.SIGTERM)
