#!/usr/bin/env python3
"""The commands that `init --replace-signers` prints must work while the directory has a majority of the old keys (H18).

Two voters' hosts are lost, so the operator first replaces those instances in the files, and then starts the vault restore.
With --control only one voter is replaced.
"""

from lib.restore import IS_CONTROL, HostsDeployment, VaultDeployment, run_reproduction


class VaultHostsDeployment(HostsDeployment, VaultDeployment):
    def _bond_agents(self):
        self.command_environment = {**self.command_environment, "ARBITER_L1_URL": self.l1.url}
        self.l1.fund_accounts({self.get_key_address("admin/l1-owner.json"): 10**20})
        self.check_command("l1", "deploy", "--keystore", "admin/l1-owner.json", "--portal-balance", "10ETH")


def run_case():
    with VaultHostsDeployment("--window 1s") as deployment:
        deployment.save_backup()
        deployment.stop_all()
        for pair in ("127.0.0.2=127.0.0.4", "127.0.0.3=127.0.0.5")[: 1 if IS_CONTROL else 2]:
            deployment.check_command("init", "--dir", ".", "--replace-host", pair)
        expected = "the printed `l1 signers` and `restore` commands succeed"
        try:
            flags = deployment.replace_signers()
        except SystemExit as failure:
            if "arbiter l1 signers" not in str(failure):
                raise
            return False, expected, str(failure)
        restored = deployment.run_command("restore", "--genesis", "genesis.toml", "--source", "arbiter.backup", "--no-bridge", "--output", "restored", *flags)
        return restored.returncode == 0, expected, f"restore: exit status {restored.returncode} {restored.stderr.strip()}"


run_reproduction(run_case)
