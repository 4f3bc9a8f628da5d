#!/usr/bin/env python3
"""After a host replacement, deposits and roots must still survive the loss of any one host, or `init` must report l1_url (J1, J4, J7).

Each host has its own l1_url, as docs/l1.md says: a proxy to one geth that stops with its host. Host B is replaced by D with the
printed commands, and host C is then lost. With --control, the operator edits l1_url on D. It needs geth.
"""

import subprocess

from lib.operations import ETHER, HOST_A, HOST_B, HOST_C, HOST_D, IS_CONTROL, HostDeployment, poll_until, read_key_address, run_reproduction, wait_until
from lib.reports import GWEI, L1_CHAIN_ID, L1Chain, TcpProxy


class L1HostDeployment(HostDeployment):
    def start_process(self, name, command):
        with open(self.root / f"{name}.log", "ab") as log_file:
            process = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        self.callback(process.wait)
        self.callback(process.kill)

    def set_l1_url(self, host, url):
        for service in ("node", "monitor", "relayer"):
            for name in self.list_names(service, host):
                self.set_config(name, l1_url=url)


def run_case():
    with L1HostDeployment(f"--l1-chain-id {L1_CHAIN_ID} --l1-url http://127.0.0.1:8545", ("node", "rollup", "proposer", "relayer")) as deployment:
        l1 = L1Chain(deployment, 10 * GWEI)
        deployment.environment["ARBITER_L1_URL"] = l1.url
        proxies = {host: deployment.enter_context(TcpProxy(l1.url.removeprefix("http://"))) for host in (HOST_A, HOST_B, HOST_C, HOST_D)}
        for host in deployment.list_hosts():
            deployment.set_l1_url(host, proxies[host].url)
            deployment.install_host(host)
        deployment.wait_until_ready(*deployment.list_names("node"))
        user = read_key_address(deployment.directory / "admin/user.json")
        l1.fund_accounts({read_key_address(deployment.directory / "admin/l1-owner.json"): 100 * ETHER, user: 10 * ETHER})
        deployment.check_command("l1 deploy --keystore admin/l1-owner.json --portal-balance 10ETH --withdrawal-delay 1h", is_quiet=True)
        deployment.check_command("apply", is_quiet=True)
        contracts = deployment.query_json("l1 status")
        l1.block_interval = 0.3
        deployment.stop_host(HOST_B)
        proxies[HOST_B].is_dropping = True
        output = deployment.check_command(f"init --dir . --replace-host {HOST_B}={HOST_D}", is_quiet=True).stderr
        deployment.load_instances()
        if IS_CONTROL or "l1_url" in output:
            deployment.set_l1_url(HOST_D, proxies[HOST_D].url)
        dependents = [name for name in deployment.current_names if deployment.read_config(name).get("l1_url") == proxies[HOST_C].url]
        deployment.run_steps(line.strip() for line in output.partition("Next steps")[2].splitlines() if line.startswith("    "))
        deployment.wait_until_ready("proposer-1")
        wait_until(lambda: l1.read_words(contracts["rootRelay"], "nextEpoch()")[0] > 1, "the first root on L1")
        deployment.stop_host(HOST_C)
        proxies[HOST_C].is_dropping = True
        deployment.check_command("l1 deposit --keystore admin/user.json --amount 1ETH")
        epoch = deployment.get_counter("sealedEpoch") + 1

        def get_progress():
            return deployment.get_balance(user) > 0, l1.read_words(contracts["rootRelay"], "nextEpoch()")[0] > epoch

        holds = poll_until(lambda: all(get_progress()), 25)
        return (
            holds,
            "without host C, a deposit is credited and a new root reaches L1",
            ("credited: {}; relayed: {}; ".format(*get_progress()) + f"{dependents} use the L1 node of host C; audit --strict exited 0"),
        )


run_reproduction(run_case)
