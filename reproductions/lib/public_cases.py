"""A deployment of `arbiter init --hosts` in private network and mount namespaces. Importing this module enters them, which needs root."""

import contextlib
import hashlib
import json
import os
import re
import select
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

_NETWORK_NAMESPACE = os.readlink("/proc/self/ns/net")
if os.environ.get("PARENT_NETWORK_NAMESPACE", _NETWORK_NAMESPACE) == _NETWORK_NAMESPACE:
    _environment = {key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")}
    os.execvpe(
        "unshare",
        ["unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, "-u", *sys.argv],
        {"GOMAXPROCS": "2", **_environment, "PARENT_NETWORK_NAMESPACE": _NETWORK_NAMESPACE},
    )

from lib.harness import SCRATCH, wait_until
from lib.reports import (
    NODES,
    Deployment,
    Identity,
    check_condition,
    compute_keccak,
    encode_call,
    encode_rlp,
    encode_word,
    find_tool,
    hash_struct,
    poll_until,
    request_url,
    reserve_ports,
)

IS_CONTROL = "--control" in sys.argv
MESSAGE_PASSER = "0x4200000000000000000000000000000000000016"
CHAIN_ID = 901
DEFAULT_FLAGS = {
    "--hosts": "127.0.0.2,127.0.0.3,127.0.0.4",
    "--epoch-interval": "2s",
    "--blocks-per-epoch": "20",
    "--blocks-per-segment": "5",
    "--window": "2s",
    "--hold": "1s",
    "--proof-cost": "100ms",
    "--executor-slots": "1",
}


class RpcError(OSError):
    """A JSON-RPC error response. A missing response is a plain OSError."""

    def __init__(self, error):
        super().__init__(error.get("message"))
        self.code, self.reason = error.get("code"), (error.get("data") or {}).get("reason")


def call_method(url, method, *params, timeout=15):
    status, body = request_url(url, {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}, timeout)
    if status != 200:
        raise OSError(f"{method}: HTTP status {status}: {body[:200]!r}")
    reply = json.loads(body)
    if "error" in reply:
        raise RpcError(reply["error"])
    return reply["result"]


def decrypt_keystore(path):
    """Returns the Identity of a temporary keystore that `arbiter init` wrote. It needs openssl."""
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


def sign_transaction(identity, nonce, recipient, value, data=b""):
    """Returns a type 2 rollup transaction as a hex string."""
    fields = [CHAIN_ID, nonce, 0, 0, 100_000, bytes.fromhex(recipient[2:]), value, data, []]
    signature = identity.sign_digest(compute_keccak(b"\x02" + encode_rlp(fields)))
    return "0x02" + encode_rlp([*fields, int(signature[130:], 16) - 27, int(signature[2:66], 16), int(signature[66:130], 16)]).hex()


def sign_withdrawal(identity, nonce, target, value):
    return sign_transaction(identity, nonce, MESSAGE_PASSER, value, encode_call("initiateWithdrawal(address,uint256,bytes)", target, 2_000_000, 96, 0))


class HostsDeployment(Deployment):
    """Entering it runs `arbiter init` with DEFAULT_FLAGS and init_flags, calls prepare_files, starts the replicas and bonds the agents."""

    node_settings = {"election_timeout": "1500ms"}

    def __init__(self, init_flags="", prepare_files=lambda deployment: None):
        super().__init__(init_flags)
        self.prepare_files, self.command_prefixes = prepare_files, {}

    def _start_cluster(self):
        lock, base_port = reserve_ports()
        self.enter_context(lock)
        flags = {**DEFAULT_FLAGS, "--base-port": base_port, "--custodian": self.custodian.address, **dict(zip(self.init_flags[::2], self.init_flags[1::2]))}
        self.blocks_per_epoch = int(flags["--blocks-per-epoch"])
        result = subprocess.run(
            [self.binary, "init", "--dir", self.directory, *(f"{key}={value}" for key, value in flags.items())], capture_output=True, text=True, timeout=60
        )
        check_condition(result.returncode == 0, f"arbiter init: {result.stderr}")
        self.load_instances()
        for name in NODES:
            self.set_config(name, **self.node_settings)
        self.bind_listeners({host: socket.gethostbyname(host) for host in flags["--hosts"].split(",") if host.endswith(".test")})
        self.prepare_files(self)
        self.start_and_wait(*NODES)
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
        self.user = decrypt_keystore(self.directory / "admin/user.json")

    def load_instances(self):
        """Also links DIR/NAME to each instance's directory, which is where the methods of Deployment expect it."""
        super().load_instances()
        for name, instance in self.instances.items():
            if not (self.directory / name).exists():
                (self.directory / name).symlink_to(self.directory / "hosts" / instance["host"] / name)

    def bind_listeners(self, addresses):
        """Named hosts use equal ports. So that they can share one machine, each gets its entry in addresses and its own loopback address."""
        for name, instance in self.instances.items():
            if address := addresses.get(instance["host"]):
                loopback = f"127.0.1.{list(addresses).index(instance['host']) + 1}:"
                instance.update({key: value.replace("127.0.0.1:", loopback) for key, value in instance.items() if key.endswith("Address")})
                path = self.directory / name / "config.toml"
                text = path.read_text().replace("127.0.0.1:", loopback)
                path.write_text(re.sub(r"(?m)^((?:rpc_|peer_)?listen = ')(?:127\.0\.0\.\d+)?:", rf"\g<1>{address}:", text))

    def start_process(self, name, command):
        super().start_process(name, [*self.command_prefixes.get(name, ()), *command])

    def start_and_wait(self, *names):
        self.start_services(*names)
        for name in names:
            check_condition(poll_until(lambda: self.is_ready(name), 40), f"{name} is not ready: {self.get_readiness(name)}\n{self.read_log(name)[-1500:]}")

    def get_url(self, name, address_key="rpcAddress"):
        is_replica_api = address_key == "rpcAddress" and "privateAddress" in self.instances[name]
        return super().get_url(name, "privateAddress" if is_replica_api else address_key)

    def is_running(self, name):
        return name in self.processes and self.processes[name].poll() is None

    def terminate_service(self, name, timeout=15):
        """Sends SIGTERM. Returns the exit status, which is None after timeout, and the duration in seconds."""
        start_time = time.monotonic()
        self.processes[name].send_signal(signal.SIGTERM)
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.processes[name].wait(timeout)
        return self.processes[name].poll(), round(time.monotonic() - start_time, 2)

    def call_service(self, name, method, *params, timeout=15):
        return call_method(self.get_url(name), method, *params, timeout=timeout)

    def get_nonce(self, name, address):
        return int(self.call_service(name, "eth_getTransactionCount", address, "latest"), 16)

    def get_certified_epoch(self, nodes=NODES):
        """Returns -1 if no replica answers."""
        try:
            return int(self.call_arbiter("getRoot", "latest", nodes=nodes)["epoch"], 16)
        except OSError:
            return -1

    def start_withdrawal(self, identity, value, node="rollup-1"):
        """Returns the result of rollup_getWithdrawal, with the withdrawal's hash and its epoch added."""
        encoded = sign_withdrawal(identity, self.get_nonce(node, identity.address), identity.address, value)
        included = self.call_service(node, "rollup_getWithdrawal", self.call_service(node, "eth_sendRawTransaction", encoded))
        words = [included["withdrawal"][key] for key in ("nonce", "sender", "target", "value", "gasLimit")] + [192, 0]
        included["hash"] = "0x" + compute_keccak(b"".join(map(encode_word, words))).hex()
        included["epoch"] = -(-int(included["blockNumber"], 16) // self.blocks_per_epoch)
        return included

    def build_claim(self, included, node="rollup-1"):
        """Returns the parameter of bridge_claimWithdrawal."""
        block = hex(included["epoch"] * self.blocks_per_epoch)
        slot = "0x" + compute_keccak(encode_word(included["hash"]) + bytes(32)).hex()
        account = self.call_service(node, "eth_getProof", MESSAGE_PASSER, [slot], block)
        header = self.call_service(node, "eth_getBlockByNumber", block, False)
        return {
            "l2OutputIndex": hex(included["epoch"]),
            "withdrawal": included["withdrawal"],
            "withdrawalProof": account["storageProof"][0]["proof"],
            "outputRootProof": {
                "version": "0x" + "00" * 32,
                "stateRoot": header["stateRoot"],
                "messagePasserStorageRoot": account["storageHash"],
                "latestBlockhash": header["hash"],
            },
        }


class Nameserver(contextlib.ExitStack):
    """Two loopback nameservers for the IPv4 addresses in {name: address}. They replace resolv.conf in this mount namespace."""

    SERVER_ADDRESSES = ("127.0.0.53", "127.0.0.54")

    def __init__(self, addresses):
        super().__init__()
        self.addresses, self.is_first_silent, self.stop_event = addresses, False, threading.Event()
        self.sockets = [self.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in self.SERVER_ADDRESSES]
        for server_socket, address in zip(self.sockets, self.SERVER_ADDRESSES):
            server_socket.bind((address, 53))
        (SCRATCH / "resolv.conf").write_text("".join(f"nameserver {address}\n" for address in self.SERVER_ADDRESSES))
        subprocess.run(["mount", "--bind", SCRATCH / "resolv.conf", "/etc/resolv.conf"], check=True, timeout=30)
        self.callback(subprocess.run, ["umount", "--lazy", "/etc/resolv.conf"], timeout=30)
        thread = threading.Thread(target=self._answer_queries, daemon=True)
        thread.start()
        self.callback(thread.join)
        self.callback(self.stop_event.set)

    def _answer_queries(self):
        while not self.stop_event.is_set():
            for server_socket in select.select(self.sockets, [], [], 0.2)[0]:
                query, client_address = server_socket.recvfrom(1500)
                if not (self.is_first_silent and server_socket is self.sockets[0]):
                    server_socket.sendto(self._build_response(query), client_address)

    def _build_response(self, query):
        labels, offset = [], 12
        while query[offset]:
            labels.append(query[offset + 1 : offset + 1 + query[offset]].decode())
            offset += 1 + query[offset]
        address, is_type_a = self.addresses.get(".".join(labels).lower()), query[offset + 1 : offset + 3] == b"\x00\x01"
        answer = bytes.fromhex("c00c00010001000000010004") + socket.inet_aton(address) if address and is_type_a else b""
        header = query[:2] + bytes([0x85, 0x80 if address else 0x83, 0, 1, 0, bool(answer), 0, 0, 0, 0])
        return header + query[12 : offset + 5] + answer


def set_drop_rules(*matches):
    """Replaces the nft rules of this network namespace by one drop rule for each of matches."""
    rules = "".join(f"{match} drop\n" for match in matches)
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        timeout=30,
        input=f"table inet fault\ndelete table inet fault\ntable inet fault {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}",
    )


def list_client_ports(server_port):
    """Returns the local port of each established IPv4 connection to server_port."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return [int(row[1][-4:], 16) for row in rows if int(row[2][-4:], 16) == server_port and row[3] == "01"]


def drop_open_connections(*server_ports):
    """Drops all further packets of the connections that are open now, as a NAT gateway does after losing its state. Returns their count."""
    pairs = [(client_port, port) for port in server_ports for client_port in list_client_ports(port)]
    set_drop_rules(*(f"tcp sport {source} tcp dport {target}" for pair in pairs for source, target in (pair, pair[::-1])))
    return len(pairs)


def start_tls_proxy(deployment, target_urls, has_http2=True, first_port=4430):
    """Starts nginx with one https port for each of target_urls, and returns the ports. Later processes trust its certificate."""
    directory, ports = Path(tempfile.mkdtemp(dir=SCRATCH)), range(first_port, first_port + len(target_urls))
    subprocess.run(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=proxy -addext subjectAltName=IP:127.0.0.1 "
        "-keyout proxy.key -out proxy.crt".split(),
        cwd=directory,
        capture_output=True,
        check=True,
        timeout=30,
    )
    temporary_paths = "".join(f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    servers = "".join(
        f"server {{ listen 127.0.0.1:{port} ssl {'http2' * has_http2}; location / {{ proxy_pass {url}; }} }}" for port, url in zip(ports, target_urls)
    )
    (directory / "nginx.conf").write_text(
        "daemon off; master_process off; pid nginx.pid; events {} http { access_log off; "
        f"ssl_certificate proxy.crt; ssl_certificate_key proxy.key; {temporary_paths} {servers} }}"
    )
    deployment.start_process("nginx", [find_tool("nginx"), "-p", directory, "-c", "nginx.conf"])

    def is_listening():
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", ports[-1])) == 0

    wait_until(is_listening, "start of nginx", 20)
    os.environ["SSL_CERT_FILE"] = str(directory / "proxy.crt")
    return list(ports)


def run_reproduction(run_case):
    """run_case returns (holds, expected, actual). The exit status is 0 if the promise holds, 1 if not, and 2 if run_case raises."""
    try:
        holds, expected, actual = run_case()
    except BaseException:
        traceback.print_exc()
        print("set-up failed")
        sys.exit(2)
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(0 if holds else 1)
