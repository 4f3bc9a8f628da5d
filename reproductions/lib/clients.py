"""A small deployment, a delaying TCP proxy and a WebSocket client, for reproductions that concern the public API."""

import base64
import contextlib
import hashlib
import json
import os
import queue
import shutil
import socket
import struct
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

from lib import reports
from lib.harness import SCRATCH, wait_until
from lib.reports import NODES, Deployment

IS_CONTROL = "--control" in sys.argv


def run_reproduction(reproduce):
    """Runs reproduce, which returns (is_promise_kept, expected, actual), and exits with status 0, 1 or 2."""
    try:
        is_promise_kept, expected, actual = reproduce()
    except BaseException as error:
        if not isinstance(error, SystemExit):
            traceback.print_exc()
        print(f"set-up failed: {error}")
        sys.exit(2)
    finally:
        for process in reports._processes:
            process.kill()
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(0 if is_promise_kept else 1)


def build_go_client(source_directory):
    """Builds a main package against the checkout in SOURCE_DIRECTORY, which defaults to the working directory."""
    checkout = Path(os.environ.get("SOURCE_DIRECTORY", ".")).resolve()
    reports.check_condition((checkout / "client/client.go").exists(), "set SOURCE_DIRECTORY to a checkout of the arbiter")
    overlay = {str(checkout / "cmd/api-client" / path.name): str(path) for path in Path(source_directory).resolve().glob("*.go")}
    overlay_path, binary = SCRATCH / "overlay.json", SCRATCH / "api-client"
    overlay_path.write_text(json.dumps({"Replace": overlay}))
    subprocess.run([shutil.which("go"), "build", "-overlay", overlay_path, "-o", binary, "./cmd/api-client"], cwd=checkout, check=True, timeout=300)
    return binary


class DelayProxy(reports._LoopbackServer):
    """Forwards TCP without loss. It delays each direction by delay_s, and delivers nothing while is_open is clear.

    on_response, if set, sees each chunk from the target before the client does.
    """

    def __init__(self, target_address, is_open=None, on_response=None):
        self.target_port, self.delay_s, self.on_response = int(target_address.split(":")[1]), 0, on_response
        self.on_request, self.is_open = None, is_open or threading.Event()
        self.is_open.set()
        super().__init__(None)

    def finish_request(self, client, _):
        with socket.create_connection(("127.0.0.1", self.target_port)) as target:
            threads = []
            for source, destination, hook_name in ((client, target, "on_request"), (target, client, "on_response")):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks = queue.Queue()
                threading.Thread(target=self._read_chunks, args=(source, chunks, hook_name), daemon=True).start()
                threads.append(threading.Thread(target=self._write_chunks, args=(destination, chunks), daemon=True))
                threads[-1].start()
            for thread in threads:
                thread.join()

    def _read_chunks(self, source, chunks, hook_name):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                if hook := getattr(self, hook_name):
                    hook(data)
                chunks.put((time.monotonic() + self.delay_s, data))
        chunks.put((time.monotonic() + self.delay_s, b""))

    def _write_chunks(self, destination, chunks):
        with contextlib.suppress(OSError):
            while True:
                due_time, data = chunks.get()
                time.sleep(max(0, due_time - time.monotonic()))
                self.is_open.wait(120)
                # TCP also delivers everything that waited behind a lost segment at once.
                while data and not chunks.empty() and chunks.queue[0][1] and chunks.queue[0][0] <= time.monotonic():
                    data += chunks.get()[1]
                if not data:
                    destination.shutdown(socket.SHUT_WR)
                    return
                destination.sendall(data)


class WebSocket:
    def __init__(self, address, timeout=10):
        host, port = address.split(":")
        self.connection = socket.create_connection((host, int(port)), timeout)
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.connection.sendall(
            (
                f"GET / HTTP/1.1\r\nHost: {address}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
                f"Sec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\n\r\n"
            ).encode()
        )
        self.reader = self.connection.makefile("rb")
        status_line = self.reader.readline()
        if b" 101 " not in status_line:
            raise OSError(f"WebSocket upgrade failed: {status_line!r}")
        while self.reader.readline().strip():
            pass

    def close(self):
        self.reader.close()
        self.connection.close()

    def send_frame(self, payload, opcode=1):
        length = len(payload)
        header = bytes([0x80 | length]) if length < 126 else b"\xfe" + struct.pack(">H", length) if length < 65536 else b"\xff" + struct.pack(">Q", length)
        self.connection.sendall(bytes([0x80 | opcode]) + header + bytes(4) + payload)

    def receive_message(self):
        """Returns the next JSON message, or {"close": code, "reason": text}. The code is 1006 without a close frame."""
        message = b""
        while len(header := self.reader.read(2)) == 2:
            opcode, length = header[0] & 15, header[1] & 127
            if length >= 126:
                length = int.from_bytes(self.reader.read(2 if length == 126 else 8), "big")
            payload = self.reader.read(length)
            if opcode == 8:
                return {"close": int.from_bytes(payload[:2], "big"), "reason": payload[2:].decode()}
            if opcode == 9:
                self.send_frame(payload, 10)
            elif opcode != 10:
                message += payload
                if header[0] & 0x80:
                    return json.loads(message)
        return {"close": 1006, "reason": ""}


class ApiDeployment(Deployment):
    """Three replicas of a chain with 4 segments of 2 blocks in an epoch."""

    node_settings = {"election_timeout": "1500ms"}

    def __init__(self, init_flags=""):
        super().__init__("--blocks-per-epoch 8 --blocks-per-segment 2 --window 1s " + init_flags)

    def insert_delay_proxies(self):
        """Restarts the replicas with a DelayProxy on each directed peer link."""
        self.stop_services(*NODES, signal_number=reports.signal.SIGTERM)
        self.peer_proxies = {
            (source, target): self.enter_context(DelayProxy(self.instances[target]["peerAddress"])) for source in NODES for target in NODES if source != target
        }
        for (source, target), proxy in self.peer_proxies.items():
            self.set_config(source, **{target: proxy.address})
        self.start_services(*NODES)
        self.wait_until_ready(*NODES)

    def set_peer_delay(self, node, delay_s):
        for link, proxy in self.peer_proxies.items():
            if node in link:
                proxy.delay_s = delay_s

    def resolve_epoch(self, proposer, epoch):
        """Proposes the correct claim of epoch as proposer, and waits for its resolution."""
        self.propose_claim(proposer, self.call_arbiter("getSummary")["resolvedClaimId"], self.get_checkpoints(epoch))
        wait_until(lambda: self.get_counter("resolvedEpoch") >= epoch, f"resolution of epoch {epoch}", 20)

    def load_identity(self, keystore_path):
        """Decrypts a temporary keystore that `arbiter init` wrote for this deployment. It needs openssl."""
        path = self.directory / keystore_path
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
        return reports.Identity(int.from_bytes(private_key, "big"))

    def sign_seal(self, sequencer, epoch):
        seal = {"epoch": hex(epoch), "inputsRoot": reports.generate_hash()}
        return self.sign_submission(sequencer, {"seal": seal}, "Seal(address sender,uint64 epoch,bytes32 inputsRoot)", *seal.values())


class _MockReplicaHandler(reports.socketserver.StreamRequestHandler):
    def handle(self):
        fields = dict(line.strip().partition(b": ")[::2] for line in iter(lambda: self.rfile.readline().strip(), b""))
        accept = base64.b64encode(hashlib.sha1(fields[b"Sec-WebSocket-Key"] + b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11").digest())
        self.wfile.write(b"HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: " + accept + b"\r\n\r\n")
        while len(header := self.rfile.read(2)) == 2:
            length = int.from_bytes(self.rfile.read(2), "big") if header[1] & 127 == 126 else header[1] & 127
            mask = self.rfile.read(4)
            request = json.loads(bytes(value ^ mask[index % 4] for index, value in enumerate(self.rfile.read(length))))
            result = self.server.get_result(request["method"].removeprefix("arbiter_"), request["params"])
            response = json.dumps({"jsonrpc": "2.0", "id": request["id"], "result": result}).encode().ljust(126)
            self.wfile.write(b"\x81\x7e" + len(response).to_bytes(2, "big") + response)


class MockReplica(reports._LoopbackServer):
    """Answers each WebSocket call with get_result(method, params). A message must be smaller than 64 KiB."""

    def __init__(self, get_result):
        self.get_result = get_result
        super().__init__(_MockReplicaHandler)
