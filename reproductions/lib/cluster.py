"""Two deployments: replicas alone, for which the test signs seals and receipts, and the layout of `init --hosts` with changing members."""

import json
import re
import shutil
import subprocess
import sys

from lib import history
from lib.history import run_program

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
        """Delays each direction of the connections that a stopped replica or rollup node opens to its configured peers. Partitions still apply to them."""
        peers = re.findall(r"(?m)^((?:node|rollup)-(\d+)) = ", self.get_path(name, "config.toml").read_text())
        first_port = 20000 + 5000 * name.startswith("rollup") + 100 * int(name.split("-")[1])
        ports = {peer: first_port + int(number) for peer, number in peers if peer != name}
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
