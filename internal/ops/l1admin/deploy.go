package l1admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"arbiter/internal/l1"
	"arbiter/internal/ops/deployment"
	"arbiter/protocol"
)

// PrepareDeployment completes options from the cluster's state. It fails if the contracts must not be deployed.
func (s *Session) PrepareDeployment(ctx context.Context, options *l1.DeployOptions) error {
	err := s.Client.CheckPortalPays(ctx, s.Domain, s.Portal)
	if err == nil {
		err = s.readClusterState(ctx, options)
	}
	if err == nil && s.Portal != (protocol.Address{}) {
		err = s.checkMayAttach(ctx, options.IsTrial)
	}
	return err
}

// CheckPortalBalance refuses a balance below the rollup's supply, which is known if init has written directory.
func CheckPortalBalance(directory string, balance protocol.Amount) error {
	loaded, err := deployment.Load(directory)
	if errors.Is(err, deployment.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	supply, err := loaded.GetRollupSupply()
	if err == nil && balance.Cmp(supply) < 0 {
		return fmt.Errorf("--portal-balance is %s, but the rollup has %s: %w",
			balance, supply, l1.ErrNoPortalBalance)
	}
	return err
}

// FindTrialPortal sets a zero s.Portal to the portal to which an earlier run has bound the vault of an anchored
// deployment. Such a deployment never has a portal of its own.
func (s *Session) FindTrialPortal(ctx context.Context) error {
	if s.Portal != (protocol.Address{}) || s.Domain.Vault == nil || s.Domain.AnchorBlock == 0 {
		return nil
	}
	contracts, err := s.Client.FindContracts(ctx, s.Domain, s.Portal)
	if errors.Is(err, l1.ErrNotDeployed) {
		return nil
	} else if err == nil {
		s.Portal = contracts.Portal.Address
	}
	return err
}

// checkMayAttach returns an error unless the deployment has shown that it settles the chain of the existing portal.
// Attaching retires the portal's games, after which no withdrawal is possible without this deployment's roots.
func (s *Session) checkMayAttach(ctx context.Context, isTrial bool) error {
	isKnownPortal := s.Network.Portal != protocol.Address{}
	if isKnownPortal && s.Portal != s.Network.Portal {
		return fmt.Errorf(
			"--portal is %s, but the deployment settles the chain of portal %s",
			s.Portal,
			s.Network.Portal,
		)
	}
	wasAttached, err := s.wasEverAttached(ctx)
	if err != nil || wasAttached {
		return err
	}
	if !isKnownPortal && s.Domain.AnchorBlock == 0 {
		return fmt.Errorf("the deployment settles a new chain, not that of portal %s: create it with "+
			"init --rollup-urls, or set portal in network.toml if it is the same chain", s.Portal)
	}
	if isTrial {
		return nil
	}
	// A root is served only with a certificate, which the voters sign after comparing it with their rollup nodes.
	root, err := s.Arbiter.GetRoot(ctx, 1)
	if err == nil && root == nil {
		return errors.New("the arbiter has not resolved an epoch of this chain, so the portal keeps its games: " +
			"run this command with --trial, start the agents, and run it again once `arbiter roots` lists epoch 1")
	}
	return err
}

func (s *Session) wasEverAttached(ctx context.Context) (bool, error) {
	contracts, err := s.Client.FindContracts(ctx, s.Domain, s.Portal)
	if errors.Is(err, l1.ErrNotDeployed) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return contracts.IsAttached(ctx)
}

// readClusterState sets the signers and the pausers.
func (s *Session) readClusterState(ctx context.Context, options *l1.DeployOptions) error {
	summary, err := s.Arbiter.GetSummary(ctx)
	if err != nil {
		return err
	}
	current, configError := s.Arbiter.GetConfig(ctx)
	changes, changesError := s.Arbiter.GetSignerChanges(ctx)
	switch err := errors.Join(configError, changesError, checkBridgeIsActive(summary)); {
	case err != nil:
		return err
	case len(changes) == 0:
		return errors.New("the cluster has no signer history yet: upgrade every replica to rule version 2")
	}
	options.ContinuesChain = !summary.Bridge.Open
	options.ReplacesRelay = summary.RuleVersion >= protocol.RuleVersion3
	options.Signers = changes[len(changes)-1]
	options.Pausers = slices.Concat(current.Parameters.Monitors, current.Parameters.Guardians)
	if !protocol.AreSignersEqual(options.Signers.Signers, s.Network.Signers) {
		return fmt.Errorf("the cluster reports the signers %v, but --network pins %v",
			options.Signers.Signers, s.Network.Signers)
	}
	return nil
}
