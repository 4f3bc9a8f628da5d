"""Two deployments: replicas alone, for which the test signs seals and receipts, and the layout of `init --hosts` with changing members."""

import json
import re
import shutil
import signal
import subprocess
import sys
import time

from lib.replication import Cluster
from lib import history
from lib.history import Domain, compute_claim_id, encode_value, load_keystore, run_program
from lib.reports import BOND, Identity, check_condition, generate_hash

RETRYABLE_REASONS = ("no_quorum", "recovering", "overloaded", "outcome_unknown", "no_response")
SEGMENT_COUNT = 10
DELAY_PROXY_SOURCE = """
import asyncio, contextlib, functools, sys

async def forward_bytes(reader, writer):
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            loop.call_later(float(sys.argv[1]), lambda data=data: writer.is_closing() or writer.write(data))
    loop.call_later(float(sys.argv[1]), writer.close)

async def serve_connection(target, reader, writer):
    try:
        target_reader, target_writer = await asyncio.wait_for(asyncio.open_connection(*target.split(":")), 0.5)
    except (OSError, asyncio.TimeoutError):
        return writer.close()
    await asyncio.gather(forward_bytes(reader, target_writer), forward_bytes(target_reader, writer))

async def main():
    for port, target in (argument.split("=") for argument in sys.argv[2:]):
        await asyncio.start_server(functools.partial(serve_connection, target), "127.0.0.1", int(port))
    await asyncio.Event().wait()

asyncio.run(main())
"""


class TournamentCluster(Cluster):
    def start_tournament(self, epoch_count):
        """Starts the replicas, and seals epoch_count epochs with random inputs."""
        self.start_replicas()
        self.domain = Domain(self.get_result("getConfig")["genesis"]["chainId"], self.genesis_id)
        self.sequencer, self.executor = (load_keystore(self.directory / name / "key.json") for name in ("rollup-1", "executor-1"))
        self.genesis_root, self.inputs_root, self.prover = self.get_result("getSummary")["resolvedRoot"], generate_hash(), Identity()
        for epoch in range(1, epoch_count + 1):
            self.submit_body(self.sequencer, "seal", epoch=hex(epoch), inputsRoot=self.inputs_root)

    def get_result(self, method, *params, names=None):
        """Returns the first result from names, or from any replica. It repeats the call after a retryable error, for up to 30 s."""
        deadline = time.monotonic() + 30
        while True:
            for name in names or self.nodes:
                result, reason = self.call_replica(name, method, *params)
                if reason is None:
                    return result
                check_condition(reason in RETRYABLE_REASONS and time.monotonic() < deadline, f"{method} on {name}: {reason}")
            time.sleep(0.1)

    def submit_body(self, identity, kind, **body):
        return self.get_result("submit", self.domain.sign_submission(identity, kind, body)[0])

    def deposit_bond(self, address):
        return self.get_result("submit", self.sign_deposit(address, BOND))

    def propose_random_claims(self, identity, parent, claim_count):
        """Returns the IDs of claim_count new claims, which are wrong in segment 0."""
        checkpoint_lists = [[generate_hash()] * SEGMENT_COUNT for _ in range(claim_count)]
        proposals = self.sign_proposals(identity, parent, checkpoint_lists)
        for offset in range(0, claim_count, 50):
            batch = proposals[offset : offset + 50]
            for proposal, outcome in zip(batch, self.submit_batch(self.nodes[-1], batch)):
                if outcome != "accepted":
                    self.get_result("submit", proposal)
        return [compute_claim_id(parent, checkpoints) for checkpoints in checkpoint_lists]

    def sign_conviction(self, targets):
        """Returns a fault proof for segment 0 of epoch 1."""
        receipt = {
            "epoch": "0x1",
            "segment": "0x0",
            "inputsRoot": self.inputs_root,
            "preRoot": self.genesis_root,
            "postRoot": "0x" + "11" * 32,
            "beneficiary": self.prover.address,
        }
        receipt["signature"] = self.executor.sign_digest(self.domain.compute_digest(encode_value("Receipt", receipt)))
        return self.domain.sign_submission(self.prover, "proveFault", {"receipt": receipt, "targets": targets})[0]

    def convict_claims(self, targets):
        return self.get_result("submit", self.sign_conviction(targets))

    def restart_replica(self, name):
        """Stops a replica with SIGTERM once it has applied every acknowledged write, and starts it again."""
        self.get_result("getSummary", names=[name])
        self.stop_services(name, signal_number=signal.SIGTERM)
        self.start_services(name)
        self.wait_until_ready(*self.nodes)


class ChangingCluster(history.Cluster):
    """A history.Cluster on any number of hosts, which follows the changes that `arbiter init` makes to the workstation's files."""

    def __init__(self, output_directory, init_flags, has_non_voter=False, host_count=3):
        self.hosts = history.HOSTS = [f"127.0.0.{11 + index}" for index in range(host_count)]
        super().__init__(output_directory, init_flags, has_non_voter)
        self.settings, self.retired_names, self.next_group_id = {}, set(), 3001
        self.installed_configs = {name: self.get_path(name, "config.toml").read_text() for name in self.instances}

    def set_config(self, name, **values):
        """Also keeps values for each later install_files."""
        self.settings.setdefault(name, {}).update(values)
        super().set_config(name, **values)

    def delay_peer_links(self, name, delay_ms):
        """Delays each direction of the connections that a stopped replica opens to its configured peers. Partitions still apply to them."""
        peers = re.findall(r"(?m)^(node-(\d+)) = ", self.get_path(name, "config.toml").read_text())
        ports = {peer: 20000 + 100 * int(name.split("-")[1]) + int(number) for peer, number in peers if peer != name}
        routes = [f"{port}={self.instances[peer]['peerAddress']}" for peer, port in ports.items()]
        subprocess.Popen([sys.executable, "-c", DELAY_PROXY_SOURCE, str(delay_ms / 1000), *routes], group=self.instances[name]["gid"])
        self.set_config(name, **{peer: f"127.0.0.1:{port}" for peer, port in ports.items()})

    def list_names(self, service=None, host=None):
        return [name for name in super().list_names(service, host) if name not in self.retired_names]

    def check_command(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        if result.returncode:
            raise RuntimeError(f"arbiter {arguments}: {result.stdout[-600:]} {result.stderr[-600:]}")
        return result.stdout

    def change_files(self, *init_flags):
        run_program(self.binary, "init", "--dir", self.directory, *init_flags)
        self.manifest = json.loads((self.directory / "deployment.json").read_text())

    def add_host(self, host):
        self.get_mount_point(host).mkdir()
        run_program("truncate", "-s", "384M", self.get_image(host))
        run_program("mkfs.ext4", "-q", "-m", "0", "-b", "4096", "-I", "256", "-N", "8192", "-J", "size=8", self.get_image(host))
        self.mount_volume(host)
        self.hosts.append(host)

    def install_files(self):
        """Copies new instances and changed configurations to their hosts, and returns both lists of names. It starts nothing."""
        added_names, changed_names = [], []
        for item in self.manifest["instances"]:
            name, source = item["name"], self.directory / "hosts" / item["host"] / item["name"]
            config = (source / "config.toml").read_text()
            if item["host"] not in self.hosts:
                self.add_host(item["host"])
            if name not in self.instances:
                self.instances, self.next_group_id = {**self.instances, name: {**item, "gid": self.next_group_id}}, self.next_group_id + 1
                shutil.copytree(source, self.get_path(name, "."))
                added_names.append(name)
            elif config != self.installed_configs[name]:
                self.get_path(name, "config.toml").write_text(config)
                super().set_config(name, **{key: value for key, value in self.settings.get(name, {}).items() if f"\n{key} = " in config})
                changed_names.append(name)
            self.installed_configs[name] = config
        self.sync_volumes()
        with self.partition_lock:
            self._load_rules()  # A connection gets its mark only when it opens.
        return added_names, changed_names
