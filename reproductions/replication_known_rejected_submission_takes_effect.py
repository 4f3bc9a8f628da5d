#!/usr/bin/env python3
"""KD42: a submission takes effect after its retry got a final rejection (B3, B4).

A proposal gets outcome_unknown on a follower whose link to the leader is cut for 1 s. Its sender withdraws the bond, and the retry gets
insufficient_bond. After a new deposit the delayed first copy arrives, and stakes that bond. The control sends no first copy.
"""

import time

from lib.replication import IS_CONTROL, Cluster, poll_until, print_step, run_reproduction

ATTEMPT_COUNT = 5


def reproduce_bug():
    expected = "a submission that got a final rejection never takes effect"
    with Cluster("") as cluster:
        cluster.start_replicas()
        cluster.seal_epochs(1)
        for _ in range(ATTEMPT_COUNT):
            cluster.wait_until_ready(*cluster.nodes)
            identity = cluster.create_bonded_identity()
            version = cluster.call_arbiter("getAccount", identity.address)["version"]
            proposal = cluster.sign_proposal(identity, cluster.genesis_id, cluster.get_checkpoints(1))
            withdrawal = cluster.sign_submission(identity, {"withdraw": {"version": version}}, "Withdraw(address sender,uint64 version)", version)
            deposit = cluster.sign_deposit(identity.address)
            time.sleep(0.5)
            leader, (follower, _) = cluster.get_roles()
            cluster.cut_links([(follower, leader)])
            reasons = [
                cluster.call_replica(name, "submit", submission)[1] or "accepted"
                for name, submission in (
                    (follower, cluster.sign_deposit() if IS_CONTROL else proposal),
                    (leader, withdrawal),
                    (leader, proposal),
                    (leader, deposit),
                )
            ]
            print_step(f"proposal, withdrawal, retry of the proposal, deposit: {reasons}")
            cluster.cut_links([])
            has_effect = poll_until(lambda: cluster.call_arbiter("getAccount", identity.address)["pendingProposals"] != "0x0", 4)
            if reasons[2] == "insufficient_bond" and (has_effect or IS_CONTROL):
                return not has_effect, expected, f"the retry got insufficient_bond, and the proposal took effect afterwards: {has_effect}"
        return True, expected, f"no rejected proposal took effect in {ATTEMPT_COUNT} attempts"


run_reproduction(reproduce_bug)
