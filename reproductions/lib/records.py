"""Shared code of the reproductions that restore a deployment of three hosts."""

from lib.reports import BOND, Identity, check_condition, generate_hash
from lib.restore import HostsDeployment


class RecordsDeployment(HostsDeployment):
    def __init__(self, binary_name="arbiter"):
        super().__init__("--window 1s --epoch-interval 1s", binary_name)

    def restore_cluster(self, *flags, source="arbiter.backup"):
        check_condition(self.run_restore(*flags, source=source).returncode == 0, "the restore failed")
        self.start_replicas()

    def sign_deposit(self):
        deposit = {"depositId": generate_hash(), "account": Identity().address, "amount": hex(BOND)}
        definition = "Deposit(address sender,bytes32 depositId,address account,uint256 amount)"
        return self.sign_submission(self.custodian, {"deposit": deposit}, definition, *deposit.values())
