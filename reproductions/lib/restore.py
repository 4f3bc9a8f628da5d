"""Shared code of the reproductions for `arbiter backup`, `restore`, `audit` and upgrades."""

import os
import re
import shutil
import signal
import ssl
import sys
import traceback
import urllib.request

from lib.harness import build, wait_until
from lib.reports import NODES, SmallDeployment

IS_CONTROL = "--control" in sys.argv
AGENTS = ("executor-1", "proposer-1", "prover-1")
os.environ.setdefault("GOMAXPROCS", "2")


def run_reproduction(run_case):
    """run_case returns (is_promise_kept, expected, actual). The exit status is 0, 1 for a violation, or 2 for a set-up failure."""
    try:
        is_promise_kept, expected, actual = run_case()
    except (SystemExit, Exception):
        traceback.print_exc()
        print("set-up failed")
        sys.exit(2)
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(0 if is_promise_kept else 1)


class RestoreMixin:
    """The steps of docs/runbooks/restore.md on a deployment of one host."""

    node_settings = {"election_timeout": "1s"}
    restore_count = 0

    def list_running(self):
        return [name for name, process in self.processes.items() if name in self.instances and process.poll() is None]

    def stop_all(self, signal_number=signal.SIGTERM):
        """Stops the replicas last, and returns the names of the services that were running."""
        names = self.list_running()
        self.stop_services(*(name for name in names if name not in NODES), signal_number=signal_number)
        self.stop_services(*(name for name in names if name in NODES))
        return names

    def save_backup(self, file_name="arbiter.backup"):
        self.check_command("backup", *self.get_admin_flags("node-1"), "--peer", self.instances["node-2"]["peerAddress"], "--output", file_name)

    def copy_record(self, name="bridge-1"):
        """Copies a stopped bridge's data directory, and returns the flags that pass it to `arbiter restore`."""
        target = self.directory / f"record-{name}-{self.restore_count}"
        shutil.rmtree(target, ignore_errors=True)
        shutil.copytree(self.directory / name / "data", target)
        return "--bridge", target.name

    def run_restore(self, *flags, source="arbiter.backup"):
        """Runs `arbiter restore`, and replaces the replicas' data directories if it succeeds."""
        self.restore_count += 1
        output_directory = f"restored-{self.restore_count}"
        result = self.run_command("restore", "--genesis", "genesis.toml", "--source", source, "--output", output_directory, *flags)
        print(f"arbiter restore: exit status {result.returncode}\n{result.stdout.split('REPLICA')[0].rstrip()}{result.stderr}")
        for name in NODES if result.returncode == 0 else ():
            data_directory = self.directory / name / "data"
            data_directory.rename(data_directory.with_name(f"data.old-{self.restore_count}"))
            shutil.copytree(self.directory / output_directory / name, data_directory)
        return result

    def start_replicas(self):
        self.start_services(*NODES)
        self.wait_until_ready(*NODES)

    def list_items(self, method):
        items, cursor = [], "0x1"
        while cursor:
            page = self.call_arbiter(method, cursor)
            items, cursor = items + page["items"], page["next"]
        return items

    def get_parameters(self):
        return self.call_arbiter("getConfig")["parameters"]

    def wait_for_counter(self, field, minimum, timeout=40):
        wait_until(lambda: self.get_counter(field) >= minimum, f"{field} >= {minimum}", timeout)

    def start_withdrawal(self, target, amount="0.01ETH"):
        """Returns the hash of a new rollup withdrawal."""
        output = self.check_command("withdrawal", "start", "--keystore", "admin/user.json", "--amount", amount, "--target", target)
        return re.search(r"0x[0-9a-f]{64}", output).group()

    def run_audit(self, *flags):
        """Returns the exit status and the output of `arbiter audit`."""
        result = self.run_command("audit", *flags)
        return result.returncode, result.stdout + result.stderr


class CustodianDeployment(RestoreMixin, SmallDeployment):
    pass


class HostsDeployment(CustodianDeployment):
    """The layout of `init --hosts` on three loopback addresses, created and first run by the program binary_name."""

    HOSTS = ("127.0.0.1", "127.0.0.2", "127.0.0.3")

    def __init__(self, init_flags, binary_name="arbiter"):
        super().__init__(f"--hosts {','.join(self.HOSTS)} {init_flags}")
        self.binary = build(binary_name)

    def load_instances(self):
        """Also links each instance's directory into the deployment's, and trusts the deployment's authority for https."""
        super().load_instances()
        for name, instance in self.instances.items():
            if not os.path.lexists(self.directory / name):
                (self.directory / name).symlink_to(f"hosts/{instance['host']}/{name}")
        context = ssl.create_default_context(cafile=self.directory / "ca.crt")
        urllib.request.install_opener(urllib.request.build_opener(urllib.request.HTTPSHandler(context=context)))

    def list_names(self, service=None, host=None):
        return [name for name, item in self.instances.items() if service in (None, item["service"]) and host in (None, item["host"])]
