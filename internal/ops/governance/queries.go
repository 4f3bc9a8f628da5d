package governance

import (
	"context"
	"fmt"

	"arbiter/client"
	"arbiter/protocol"
)

// FetchRecord returns what a restore needs in order to undo no action, revocation or freeze.
func FetchRecord(ctx context.Context, arbiter *client.Client) (protocol.BridgeRecord, error) {
	cluster, err := FetchCluster(ctx, arbiter)
	if err != nil {
		return protocol.BridgeRecord{}, err
	}
	summary, err := arbiter.GetSummary(ctx)
	return protocol.BridgeRecord{
		FrozenUntilMs: summary.FrozenUntilMs, FrozenEpoch: summary.ResolvedEpoch,
		RuleVersion: cluster.Rules.RuleVersion, Governance: cluster.History,
		RevokedCertificates: cluster.Rules.RevokedCertificates,
	}, err
}

// CheckSignersVote returns an error if the reported voters can form no certificate for pinned.
func CheckSignersVote(ctx context.Context, arbiter *client.Client, pinned []protocol.Address) error {
	reported, err := arbiter.GetConfig(ctx)
	if err != nil || len(pinned) == 0 || len(reported.Signers) == 0 {
		return err
	}
	votingCount := len(pinned) - len(Subtract(pinned, reported.Signers))
	if votingCount < protocol.Majority(len(pinned)) {
		return fmt.Errorf("a replica reports that only %d of the %d signers in --network still vote: "+
			"get the current network.toml from the operator", votingCount, len(pinned))
	}
	return nil
}
