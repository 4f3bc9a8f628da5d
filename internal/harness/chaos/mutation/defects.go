package main

import (
	"arbiter/internal/harness/chaos/faultyhost"
	"arbiter/internal/harness/history"
)

// defect is a bug, the fault that exposes it, and the promise that the checker must report.
type defect struct {
	name          string
	faultKind     string
	expected      history.Promise
	substitutions []substitution
}

// substitution replaces the only occurrence of old in the file at path. In replacement, $0 stands for old.
type substitution struct{ path, old, replacement string }

var defects = []defect{
	{"acknowledge-before-fsync", "power_loss", history.PromiseDurability, []substitution{
		// Each batch is synced only when the next one is written. Neither the log's bounds nor the peers reveal
		// the lost batch.
		{"internal/node/storage/raftlog/append.go", "change(&l.bounds)", "$0; l.bounds.syncedSize = 0"},
		{"internal/node/storage/raftlog/append.go", "l.active.SyncData()", "error(nil)"},
		{"internal/node/storage/raftlog/append.go", "if _, err := l.active.WriteAt(", "_ = l.active.SyncData(); $0"},
		{"internal/node/consensus/log_writer.go", "w.marker.RecordSync()", "nil"},
		ignoreRollbacks,
	}},
	{
		"stale-read",
		"partition",
		history.PromiseLinearizability,
		[]substitution{
			{
				"internal/node/replica/access.go",
				"func (r *Replica) waitForBarrier(ctx context.Context, scope consensus.BarrierScope) error {",
				"$0 return r.CheckReady();",
			},
		},
	},
	{
		"double-payout",
		"kill",
		history.PromisePayouts,
		[]substitution{
			// The second reward takes the treasury's share, so the ledger stays balanced.
			{
				"internal/tournament/eliminate.go",
				"m.appendPayout(protocol.PayoutTreasury,",
				"m.appendPayout(protocol.PayoutReward, a, record.Beneficiary, a.balance); $0",
			},
		},
	},
	{"window-runs-during-outage", "quorum_loss", history.PromiseWindow, []substitution{
		{"internal/node/consensus/clock.go", "func (c *clock) advance(uptime, committed time.Duration) {",
			"$0 c.now = time.Duration(time.Now().UnixNano()); c.limit = c.now + MaxTimeLead; return;"},
	}},
	{
		"wiped-replica-votes",
		"wiped_after_acknowledging",
		history.PromiseDurability,
		[]substitution{
			// The wiped replica copies any peer, however far behind, and then votes.
			{"internal/node/consensus/recovery.go", "{NeedsCommit: true}", "{MinIndex: 1}"},
			{
				"internal/node/consensus/snapshot_source.go",
				"!d.peers.IsReady(peer.ID)",
				"d.peers.GetStatus(peer.ID) == nil",
			},
			ignoreRollbacks,
		},
	},
	{"archive-trails", "restore", history.PromiseDurability, []substitution{
		{"internal/node/archive/log_writer.go", "func getDelay(view View) time.Duration {",
			"$0 return 4 * time.Second;"},
	}},
	{"endorsement-ignored", "agents_disconnected", history.PromiseCorrectRoot, []substitution{
		{"internal/tournament/resolve.go", "return c.fallbackDeadlineMs", "return c.deadlineMs"},
	}},
	{"bridge-pays-twice", "bridge_wiped", history.PromiseReleasedOnce, []substitution{
		// The bridge pays a withdrawal that its own record lacked, although the arbiter refuses the release.
		{"internal/bridge/release.go", "return *release, refusal", `
			pay := func(t *transaction) error { t.creditBalance(release.Target, release.Value); return nil }
			if refusal != nil { refusal = f.store.updateState(pay) }
			$0`},
	}},
	{"automatic-payment-skips-hold", "bridge_wiped", history.PromiseHold, []substitution{
		{"internal/bridge/automatic.go", "case f.clock.ComputeHoldLeft(root.HoldStart, f.hold) > 0:", "case false:"},
		{"internal/bridge/automatic.go", "case epoch > recorded.ClearedEpoch:", "case epoch == 0:"},
	}},
	{"rollup-acknowledges-early", "sequencer_loss", history.PromiseRollupDurability, []substitution{
		// The node acknowledges a transaction while it is still submitting it.
		{"internal/rollup/submit.go", "rejection = a.offerSequence(ctx, sequence)",
			"go a.offerSequence(context.WithoutCancel(ctx), sequence)"},
		{"internal/rollup/access.go", "waitUntilCurrent(ctx context.Context) error {", "$0 return nil;"},
	}},
	{"executor-trusts-workers", "worker_lie", history.PromiseCorrectRoot, []substitution{
		{"internal/fleet/plan/job.go", "j.PostRoot, j.Err = j.trace[len(j.trace)-1].Root, nil",
			"j.PostRoot, j.Err = cmp.Or(j.PostRoot, j.trace[len(j.trace)-1].Root), nil"},
		{"internal/fleet/plan/job.go", "import (", `$0 "cmp";`},
		{"internal/fleet/plan/result.go", "isAccepted := p.observePart(w, j, result)",
			"$0; if result.End == p.layout.BlockCount && !isAccepted { j.PostRoot = result.Part.PostRoot }"},
	}},
	{"voters-sign-unchecked", "stolen_host", faultyhost.PromiseComputedRoot, []substitution{
		{"internal/node/node.go", "options.RootCheck.IsDisabled =", "c.UnsafeSkipRootCheck = true; $0"},
	}},
	{"voters-sign-any-signers", "stolen_replica_certificate", faultyhost.PromiseGovernedSigners, []substitution{
		{"internal/node/replica/signers.go", "if !a.isGoverned {", "if true {"},
	}},
	{"first-rollup-node-decides", "lying_rollup_node", history.PromiseHonestBond, []substitution{
		{"internal/agent/judge.go", "FindMajority(answers, len(t.sources),", "FindMajority(answers, 1,"},
	}},
}

var ignoreRollbacks = substitution{
	"internal/node/consensus/rollback.go",
	"func findRollback(start, recorded storage.Progress) string {",
	`$0 return "";`,
}
