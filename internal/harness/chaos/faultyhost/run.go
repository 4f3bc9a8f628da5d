// Package faultyhost checks the promises that hold while a rollup node lies, a key is stolen, or an attacker controls a
// whole host. It runs the layout of arbiter init --hosts, with the release binary and real TLS, on loopback addresses.
//
// The log can't be trusted under these faults, so no history is replayed. After each fault, everything that was signed
// or paid is compared with the rollup nodes of the honest hosts.
package faultyhost

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"

	"arbiter/internal/harness/history"
)

// The promises that only this package checks. docs/promises.md states them.
const (
	PromiseComputedRoot     history.Promise = "computed_root"
	PromiseCertifiedPayment history.Promise = "certified_payment"
	PromiseGovernedSigners  history.Promise = "governed_signers"
	PromiseVault            history.Promise = "vault"
)

// Options describes one run.
type Options struct {
	// Seed selects the faulty host, and the rollup's transactions.
	Seed uint64
	// FaultKinds is a subset of ListFaultKinds, or empty for all.
	FaultKinds []string
	// Binary is the arbiter program.
	Binary string
	// Directory receives one subdirectory for each deployment.
	Directory string
	Logger    *slog.Logger
}

// Report is the result of Run.
type Report struct {
	Violations     []history.Violation `json:"violations"`
	FaultsInjected map[string]int      `json:"faultsInjected"`
	FaultyHost     string              `json:"faultyHost"`
	// The counts are sums over all deployments.
	ResolvedEpochs      int `json:"resolvedEpochs"`
	ReleasedWithdrawals int `json:"releasedWithdrawals"`
}

type fault struct {
	kind string
	// inject returns an error if the fault did not take effect, or the deployment did not react as it must.
	inject func(*cluster, context.Context) error
	// endsSettlement is set if the fault may stop the deployment until its governors act. The next one gets a new one.
	endsSettlement bool
}

var faults = []fault{
	{kind: "lying_rollup_node", inject: (*cluster).lieAboutRoots},
	{kind: "stolen_operator_certificate", inject: (*cluster).useOperatorCertificate},
	{kind: "stolen_replica_certificate", inject: (*cluster).useReplicaCertificates},
	{kind: "stolen_governor_key", inject: (*cluster).useGovernorKey},
	{kind: "stolen_guardian_key", inject: (*cluster).useGuardianKey},
	{kind: "stolen_bridge_key", inject: (*cluster).useBridgeKey},
	{kind: "stolen_agent_key", inject: (*cluster).useAgentKey},
	{kind: "stolen_sequencer_key", inject: (*cluster).useSequencerKey, endsSettlement: true},
	{kind: "stolen_executor_key", inject: (*cluster).useExecutorKey, endsSettlement: true},
	{kind: "stolen_host", inject: (*cluster).useWholeHost, endsSettlement: true},
}

// ListFaultKinds returns the kinds that Options.FaultKinds can select, in the order of their injection.
func ListFaultKinds() (kinds []string) {
	for _, known := range faults {
		kinds = append(kinds, known.kind)
	}
	return kinds
}

// Run injects each selected fault once. An error means that a deployment did not start.
func Run(ctx context.Context, options Options) (*Report, error) {
	for _, kind := range options.FaultKinds {
		if !slices.Contains(ListFaultKinds(), kind) {
			return nil, fmt.Errorf("fault kind %q is unknown, expected one of %v", kind, ListFaultKinds())
		}
	}
	remaining := slices.DeleteFunc(slices.Clone(faults), func(candidate fault) bool {
		return len(options.FaultKinds) > 0 && !slices.Contains(options.FaultKinds, candidate.kind)
	})
	report := &Report{
		Violations: []history.Violation{}, FaultsInjected: map[string]int{},
		FaultyHost: hosts[options.Seed%uint64(len(hosts))],
	}
	for len(remaining) > 0 && ctx.Err() == nil {
		c, err := openCluster(options, filepath.Join(options.Directory, remaining[0].kind), report)
		if err != nil {
			return nil, err
		}
		if err := c.start(ctx); err != nil {
			return nil, errors.Join(err, c.close())
		}
		remaining = c.injectFaults(ctx, remaining)
		if err := c.close(); err != nil {
			c.reportViolation(history.PromiseRecovery, "%v", err)
		}
	}
	return report, ctx.Err()
}

// injectFaults returns the faults that need a new deployment.
func (c *cluster) injectFaults(ctx context.Context, selected []fault) []fault {
	for index, next := range selected {
		c.logger.Info("injecting a fault", "kind", next.kind, "host", c.report.FaultyHost)
		c.faultKind = next.kind
		c.report.FaultsInjected[next.kind]++
		err := next.inject(c, ctx)
		if err == nil && !next.endsSettlement {
			err = c.settleWithdrawal(ctx)
		}
		err = errors.Join(err, c.checkPromises(ctx))
		if err != nil {
			c.reportViolation(history.PromiseRecovery, "%v", err)
		}
		if err != nil || next.endsSettlement {
			return selected[index+1:]
		}
	}
	return nil
}

// reportViolation keeps the first violation of each promise under each fault.
func (c *cluster) reportViolation(promise history.Promise, format string, arguments ...any) {
	if c.lastViolatingFault[promise] == c.faultKind {
		return
	}
	c.lastViolatingFault[promise] = c.faultKind
	detail := c.faultKind + ": " + fmt.Sprintf(format, arguments...)
	c.report.Violations = append(c.report.Violations, history.Violation{Promise: promise, Detail: detail})
}
