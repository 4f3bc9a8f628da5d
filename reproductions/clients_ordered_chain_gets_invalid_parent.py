#!/usr/bin/env python3
"""A chain of three valid proposals, in order in one batch, gets the final rejection invalid_parent for the third.

All three seals were acknowledged before the batch was sent. The batch goes to a follower that is 20 ms from the other
replicas, and so has applied only the first seal. With --control, the batch is sent 0.5 s after the seals.
"""

import time

from lib.clients import IS_CONTROL, ApiDeployment, run_reproduction
from lib.reports import check_condition, compute_claim_id, generate_hash

ROUND_COUNT = 10
ONE_WAY_DELAY_S = 0.02


def reproduce():
    with ApiDeployment("--window 1h") as deployment:
        sequencer, proposer = deployment.load_identity("admin/sequencer.json"), deployment.create_bonded_identity()
        deployment.insert_delay_proxies()
        leader, (follower, _) = deployment.get_roles()
        deployment.set_peer_delay(follower, ONE_WAY_DELAY_S)
        parent, rejected_batches = deployment.genesis_id, []
        for first_epoch in range(1, 3 * ROUND_COUNT, 3):
            seals = [deployment.sign_seal(sequencer, epoch) for epoch in range(first_epoch, first_epoch + 3)]
            proposals = []
            for _ in seals:
                checkpoints = [generate_hash() for _ in range(4)]
                proposals.append(deployment.sign_proposal(proposer, parent, checkpoints))
                parent = compute_claim_id(parent, checkpoints)
            check_condition(deployment.submit_batch(leader, seals[:1]) == ["accepted"], "the first seal was refused")
            time.sleep(0.5)
            check_condition(deployment.submit_batch(leader, seals[1:]) == ["accepted"] * 2, "the later seals were refused")
            if IS_CONTROL:
                time.sleep(0.5)
            outcomes = deployment.submit_batch(follower, proposals)
            if set(outcomes) - {"accepted", "overloaded", "no_quorum", "recovering", "outcome_unknown"}:
                rejected_batches.append(outcomes)
            check_condition(deployment.submit_batch(follower, proposals) == ["accepted"] * 3, "the repeated batch was refused")
        return (
            not rejected_batches,
            f"no final rejection in {ROUND_COUNT} batches of three chained proposals",
            f"{len(rejected_batches)} batches had one: {rejected_batches[:1]}; every batch was accepted when it was sent again",
        )


run_reproduction(reproduce)
