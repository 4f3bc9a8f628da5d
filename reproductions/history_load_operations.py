#!/usr/bin/env python3
"""history_load.py with more faults: certificate rotation, a rollup node that rejoins, governance drafts and resource limits."""

import contextlib
import resource
import shutil
import signal
import time

import history_load
from history_load import FaultInjector
from lib.history import Identity


def repeat_command(cluster, *arguments):
    for _ in range(40):
        if (result := cluster.run_command(*arguments, timeout=20)).returncode == 0:
            return result
        print("  failed:", arguments[:3], result.stderr.strip()[-200:].replace("\n", " | "), flush=True)
        time.sleep(0.5)
    raise RuntimeError(f"{arguments}: {result.stderr}")


def inject_rotate_certificate(self):
    cluster, name = self.cluster, self.choose_process(("node", "node", "rollup", "rollup", "executor", "prover"))
    source, old_path = cluster.directory / "hosts" / self.get_host(name) / name, cluster.directory / f"old-{time.monotonic()}.crt"
    with self.record_fault("rotate_certificate", [self.get_host(name)], name=name):
        shutil.copy(source / "tls.crt", old_path)
        cluster.check_command("certificate", "renew", "--ca-dir", "admin/ca", "--holder-dir", source)
        for path in [*source.glob("tls.*"), *source.glob("rpc.*")]:
            shutil.copy(path, cluster.get_path(name, path.name))
        history_load.run_program("sync", "-f", cluster.get_path(name, "."))
        cluster.stop_services(name, signal_number=signal.SIGTERM)
        cluster.start_services(name)
    peers = ",".join(cluster.instances[voter]["peerAddress"] for voter in self.workload.voters)
    repeat_command(cluster, "certificate", "revoke", "--cert", old_path, "--peer", peers, "--tls-dir", "admin/operator")


def inject_rejoin_rollup(self):
    cluster = self.cluster
    if "rollup" in self.damaged_groups:
        return
    self.damaged_groups.add("rollup")
    name, other = self.random.sample(self.workload.rollups, 2)
    flags = ("--peer", cluster.instances[other]["peerAddress"], "--tls-dir", "admin/operator")
    start = time.monotonic()
    cluster.run_command("rollup", "promote", *flags)
    cluster.run_command("rollup", "member", "remove", "--name", name, *flags)
    self.wait_for_fault()
    repeat_command(cluster, "rollup", "member", "add", "--name", name, "--address", cluster.instances[name]["peerAddress"], *flags)
    cluster.write_note("fault", kind="rejoin_rollup", hosts=[self.get_host(name)], start=start)
    print(time.strftime("%T"), f"{start:.1f}-{time.monotonic():.1f} rejoin_rollup {name}", flush=True)


def inject_draft_revocation(self):
    result = self.cluster.run_command(
        "governance", "draft", "--revoke", self.workload.executors[-1].address, "--compromised", "--add-executors", Identity().address,
        "--output", f"draft-{time.monotonic()}.toml",
    )
    print("  draft:", result.returncode, result.stderr.strip()[-160:].replace("\n", " | ") if result.returncode else "", flush=True)


def limit_resource(self, kind, resource_id, value):
    cluster = self.cluster
    names = cluster.list_names(self.random.choice(("node", "node", "rollup")))
    names = self.random.choice((names, names, names[:1]))
    with self.record_fault("fill_disk", cluster.hosts, names=names, limit=kind, value=value):
        limits = {}
        for name in names:
            with contextlib.suppress(OSError, KeyError):
                pid = cluster.processes[name].pid
                limits[pid] = resource.prlimit(pid, resource_id)
                resource.prlimit(pid, resource_id, (value, limits[pid][1]))
        time.sleep(self.random.uniform(2, 6))
        for pid, limit in limits.items():
            with contextlib.suppress(OSError):
                resource.prlimit(pid, resource_id, limit)


def inject_exhaust_descriptors(self):
    limit_resource(self, "nofile", resource.RLIMIT_NOFILE, self.random.choice((3, 20, 30, 40)))


def inject_limit_file_size(self):
    limit_resource(self, "fsize", resource.RLIMIT_FSIZE, self.random.choice((0, 100, 5000, 100_000)))


for function in (inject_exhaust_descriptors, inject_limit_file_size, inject_rotate_certificate, inject_rejoin_rollup, inject_draft_revocation):
    setattr(FaultInjector, function.__name__, function)
FaultInjector.TRANSIENT_FAULTS += ("rotate_certificate", "draft_revocation")
history_load.main()
