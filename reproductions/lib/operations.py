"""A deployment of `arbiter init --hosts` on loopback addresses, with a workstation directory and one directory for each host."""

import contextlib
import filecmp
import json
import os
import re
import select
import shutil
import signal
import socket
import socketserver
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
import urllib.error
import urllib.request
from pathlib import Path

_MOUNT_NAMESPACE = os.readlink("/proc/self/ns/mnt")
if os.environ.get("PARENT_MOUNT_NAMESPACE", _MOUNT_NAMESPACE) == _MOUNT_NAMESPACE:
    os.execvpe(
        "unshare",
        [
            "unshare",
            "--net",
            "--mount",
            *(["--map-root-user"] if os.getuid() else []),
            "sh",
            "-c",
            'ip link set lo up && exec "$@"',
            "sh",
            sys.executable,
            "-u",
            *sys.argv,
        ],
        {"GOMAXPROCS": "2", **os.environ, "PARENT_MOUNT_NAMESPACE": _MOUNT_NAMESPACE},
    )

from lib.harness import SCRATCH, build, call_rpc

IS_CONTROL = "--control" in sys.argv
HOST_A, HOST_B, HOST_C, HOST_D, HOST_E, HOST_F = (f"127.0.0.{number}" for number in range(2, 8))
DEFAULT_FLAGS = (
    f"--hosts {HOST_A},{HOST_B},{HOST_C} --window 2s --epoch-interval 2s --accounts 1024 --tx-per-block 2 "
    "--blocks-per-epoch 12 --blocks-per-segment 3 --proof-cost 50ms --executor-slots 1 --hold 1s"
)
ETHER = 10**18


def poll_until(predicate, timeout):
    """Returns the first true value of predicate within timeout seconds, or None. An OSError counts as false."""
    deadline = time.monotonic() + timeout
    while True:
        with contextlib.suppress(OSError):
            if value := predicate():
                return value
        if time.monotonic() > deadline:
            return None
        time.sleep(0.2)


def wait_until(predicate, description, timeout=40):
    if value := poll_until(predicate, timeout):
        return value
    raise RuntimeError(f"timeout after {timeout} s: {description}")


def run_reproduction(run_case):
    """run_case returns whether the promise holds, the expected result and the actual result."""
    try:
        holds, expected, actual = run_case()
    except BaseException:
        traceback.print_exc()
        print("set-up failed")
        sys.exit(2)
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(0 if holds else 1)


class HostDeployment(contextlib.ExitStack):
    """install_host starts only the instances whose service is in services."""

    def __init__(self, init_flags="", services=("node",)):
        super().__init__()
        self.binary, self.services, self.processes, self.instances, self.environment = build("arbiter"), services, {}, {}, dict(os.environ)
        self.root = Path(tempfile.mkdtemp(dir=SCRATCH))
        self.directory = self.root / "prod"
        self.directory.mkdir(0o700)
        words = f"{DEFAULT_FLAGS} {init_flags}".split()
        self.run_init(" ".join(f"{name}={value}" for name, value in dict(zip(words[::2], words[1::2])).items()), is_quiet=True)
        self.tls_context = ssl.create_default_context(cafile=self.directory / "ca.crt")
        for name in self.list_names("node"):
            self.set_config(name, election_timeout="2s")

    def run_command(self, command_line, timeout=70, is_quiet=False):
        result = subprocess.run(
            [self.binary, *command_line.split()],
            cwd=self.directory,
            capture_output=True,
            text=True,
            timeout=timeout,
            env={"ARBITER_TIMEOUT": "60s", "ARBITER_NETWORK": str(self.directory), **self.environment},
        )
        if not is_quiet:
            print(f"$ arbiter {command_line}  # exit status {result.returncode}\n{result.stdout}{result.stderr}".rstrip())
        return result

    def check_command(self, command_line, **options):
        result = self.run_command(command_line, **options)
        if result.returncode:
            raise RuntimeError(f"arbiter {command_line}: exit status {result.returncode}: {result.stderr.strip()}")
        return result

    def query_json(self, command_line):
        return json.loads(self.check_command(command_line + " --json", is_quiet=True).stdout)

    def run_init(self, flags, **options):
        """Returns the commands that `arbiter init` prints as its next steps."""
        output = self.check_command("init --dir . " + flags, **options).stderr
        self.load_instances()
        return [line.strip() for line in output.partition("Next steps")[2].splitlines() if line.startswith("    ")]

    def load_instances(self):
        current = json.loads((self.directory / "deployment.json").read_text())["instances"]
        self.current_names = [instance["name"] for instance in current]
        self.instances.update({instance["name"]: instance for instance in current})

    def run_steps(self, commands):
        for command in commands:
            program, _, arguments = command.partition(" ")
            if program == "install_host":
                self.install_host(arguments)
            else:
                self.check_command(arguments, is_quiet=arguments.startswith("governance sign"))

    def list_names(self, service=None, host=None):
        return [name for name in self.current_names if service in (None, self.instances[name]["service"]) and host in (None, self.instances[name]["host"])]

    def list_hosts(self):
        return sorted({self.instances[name]["host"] for name in self.current_names})

    def get_workstation_path(self, name):
        return self.directory / "hosts" / self.instances[name]["host"] / name

    def get_host_path(self, name):
        return self.root / self.instances[name]["host"] / name

    def read_config(self, name):
        return tomllib.loads((self.get_workstation_path(name) / "config.toml").read_text())

    def set_config(self, name, **values):
        set_values(self.get_workstation_path(name) / "config.toml", **values)

    def install_host(self, host):
        """Has the effect of install_host in docs/operations.md, with child processes instead of systemd units."""
        restarted_replicas = []
        for name in self.list_names(host=host):
            source, target = self.get_workstation_path(name), self.get_host_path(name)
            if target.exists():
                changed_files = [
                    path
                    for path in source.iterdir()
                    if path.is_file() and not ((target / path.name).exists() and filecmp.cmp(path, target / path.name, shallow=False))
                ]
                if not changed_files:
                    continue
                for path in changed_files:
                    shutil.copy(path, target)
                restarted_replicas += [name] * (self.instances[name]["service"] == "node")
            else:
                shutil.copytree(source, target)
                shutil.rmtree(source / "data", ignore_errors=True)
            if self.instances[name]["service"] in self.services:
                self.stop_services(name, signal_number=signal.SIGTERM)
                self.start_services(name)
        self.wait_until_ready(*restarted_replicas)

    def start_cluster(self):
        for host in self.list_hosts():
            self.install_host(host)
        self.wait_until_ready(*self.list_names("node"))
        if "rollup" in self.services:
            self.check_command("apply", is_quiet=True)
            self.restart_exited_services()

    def restart_exited_services(self):
        self.start_services(*(name for name, process in self.processes.items() if process.poll() is not None))

    def start_services(self, *names):
        for name in names:
            with open(self.root / f"{name}.log", "ab") as log_file:
                process = self.processes[name] = subprocess.Popen(
                    [self.binary, self.instances[name]["service"], "--config", self.get_host_path(name) / "config.toml"],
                    stdout=log_file,
                    stderr=log_file,
                    env=self.environment,
                )
            self.callback(process.wait)
            self.callback(process.kill)

    def stop_services(self, *names, signal_number=signal.SIGKILL):
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait(30)

    def stop_host(self, host):
        self.stop_services(*(name for name, instance in self.instances.items() if instance["host"] == host))

    def read_log(self, name):
        return (self.root / f"{name}.log").read_text()

    def request_path(self, name, path):
        """Returns the HTTP status and body from the metrics listener. The status is 0 without a response."""
        try:
            with urllib.request.urlopen(f"http://{self.instances[name]['metricsAddress']}{path}", timeout=5) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError as error:
            return 0, str(error)

    def is_ready(self, name):
        if name in self.processes and self.processes[name].poll() is not None:
            time.sleep(0.5)
            self.start_services(name)
        return self.request_path(name, "/readyz")[0] == 200

    def wait_until_ready(self, *names):
        for name in names:
            if not poll_until(lambda: self.is_ready(name), 40):
                raise RuntimeError(f"{name} is not ready: {self.request_path(name, '/readyz')}\n{self.read_log(name)[-1500:]}")

    def call_arbiter(self, method, *params, node=None):
        """Returns the first result from the running replicas, or from node."""
        failure = OSError("no replica is running")
        for name in [node] if node else [name for name in self.list_names("node") if name in self.processes]:
            body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": "arbiter_" + method, "params": params}).encode()
            request = urllib.request.Request("https://" + self.instances[name]["rpcAddress"], body, {"Content-Type": "application/json"})
            try:
                with urllib.request.urlopen(request, timeout=10, context=self.tls_context) as response:
                    reply = json.load(response)
                if "result" in reply:
                    return reply["result"]
                failure = OSError(reply["error"])
            except OSError as error:
                failure = error
        raise failure

    def get_counter(self, field):
        return int(wait_until(lambda: self.call_arbiter("getSummary"), "getSummary")[field], 16)

    def get_balance(self, address):
        return int(wait_until(lambda: self.call_arbiter("getAccount", address), "getAccount")["balance"], 16)

    def get_rules(self):
        return self.query_json("governance list")

    def wait_for_pending_changes(self):
        wait_until(lambda: not self.get_rules()["pendingChanges"], "end of the notice period", 60)

    def is_settling(self, timeout=30):
        """Returns whether an epoch that is not sealed yet gets a certified root within timeout seconds."""
        epoch = self.get_counter("sealedEpoch") + 1
        return bool(poll_until(lambda: self.call_arbiter("getRoot", hex(epoch)), timeout))

    def create_key(self, path):
        return self.query_json(f"keys new --random-password --keystore {path}")["address"].lower()

    def sign_action(self, file_name):
        for number in (1, 2):
            self.check_command(f"governance sign --genesis genesis.toml --keystore admin/governor-{number}.json {file_name}", is_quiet=True)

    def submit_action(self, file_name, draft_flags):
        """Returns the result of the draft command."""
        draft = self.check_command(f"governance draft {draft_flags} --output {file_name}")
        self.sign_action(file_name)
        self.check_command("governance submit " + file_name)
        return draft


def set_values(path, **values):
    """Replaces the first value of each existing key in a TOML file."""
    text = path.read_text()
    for key, value in values.items():
        text, count = re.subn(rf"(?m)^{key} = .*$", f"{key} = {json.dumps(value)}", text, count=1)
        if count != 1:
            raise RuntimeError(f"{path} has no key {key}")
    path.write_text(text)


def read_key_address(path):
    return "0x" + json.loads(Path(path).read_text())["address"]


class EditingProxy(socketserver.ThreadingTCPServer):
    """Forwards TCP to target_address, records the requests, and passes each chunk of a response through edit_response."""

    daemon_threads = True

    def __init__(self, target_address, edit_response=lambda data: data):
        super().__init__(("127.0.0.1", 0), None)
        self.target_address, self.edit_response, self.requests = target_address, edit_response, bytearray()
        self.address = f"127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, client, _):
        with contextlib.suppress(OSError), socket.create_connection(tuple(self.target_address.split(":"))) as target:
            while data := (source := select.select([client, target], [], [])[0][0]).recv(1 << 20):
                if source is client:
                    self.requests += data
                    target.sendall(data)
                else:
                    client.sendall(self.edit_response(data))


def call_json_rpc(address, method, *params):
    return call_rpc("http://" + address, method, *params)
