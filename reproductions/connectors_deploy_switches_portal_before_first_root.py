#!/usr/bin/env python3
"""Without --trial, `arbiter l1 deploy` must refuse to take over a portal until an epoch has resolved.

After the trial of an anchored deployment, the operator runs the hand-over command too early, and omits --portal, which no other
`arbiter l1` command needs any more. --control passes --portal.
"""

from lib.connectors import PortalDeployment, run_reproduction
from lib.reports import ETHER, L1_CHAIN_ID, SmallDeployment


def run_case(is_control):
    with PortalDeployment("--window 1s") as old:
        l1, portal = old.l1, old.contracts["portal"]
        old.start_services("relayer-1")
        old.resolve_epochs(1)
        old.wait_for_relay(1)

        class AnchoredDeployment(SmallDeployment):
            def _prepare_custody(self):
                return {"--l1-chain-id": L1_CHAIN_ID, "--l1-url": l1.url}

            def _bond_agents(self):
                l1.fund_accounts({self.get_key_address("admin/l1-owner.json"): 10 * ETHER})

        with AnchoredDeployment(f"--anchor-block 60 --anchor-root {old.get_checkpoints(1)[-1]}") as new:
            new.check_command("l1", "deploy", "--l1-url", l1.url, "--keystore", "admin/l1-owner.json", "--portal", portal, "--trial")
            result = new.run_command(
                "l1", "deploy", "--l1-url", l1.url, "--keystore", old.directory / "admin/l1-owner.json", *(("--portal", portal) if is_control else ())
            )
            print("l1 deploy:", result.returncode, "; ".join(result.stderr.splitlines()))
            is_switched = l1.read_words(portal, "respectedGameType()")[0] != old.contracts["gameType"]
            return (
                not is_switched,
                f"the portal keeps its games, because the new deployment has resolved {new.get_counter('resolvedEpoch')} epochs",
                "the portal has retired all its games" if is_switched else "the portal keeps its games",
            )


run_reproduction(run_case)
