package main

import (
	"context"
	"errors"
	"fmt"

	"arbiter/internal/l1"
	"arbiter/protocol"
)

// findTrialPortal sets a zero s.portal to the portal to which an earlier run has bound the vault of an anchored
// deployment. Such a deployment never has a portal of its own.
func findTrialPortal(ctx context.Context, s *l1Session) error {
	if s.portal != (protocol.Address{}) || s.domain.Vault == nil || s.domain.AnchorBlock == 0 {
		return nil
	}
	contracts, err := s.client.FindContracts(ctx, s.domain, s.portal)
	if errors.Is(err, l1.ErrNotDeployed) {
		return nil
	} else if err == nil {
		s.portal = contracts.Portal.Address
	}
	return err
}

// checkMayAttach returns an error unless the deployment has shown that it settles the chain of the existing portal.
// Attaching retires the portal's games, after which no withdrawal is possible without this deployment's roots.
func checkMayAttach(ctx context.Context, s *l1Session, isTrial bool) error {
	isKnownPortal := s.network.Portal != protocol.Address{}
	if isKnownPortal && s.portal != s.network.Portal {
		return fmt.Errorf(
			"--portal is %s, but the deployment settles the chain of portal %s",
			s.portal,
			s.network.Portal,
		)
	}
	wasAttached, err := wasEverAttached(ctx, s)
	if err != nil || wasAttached {
		return err
	}
	if !isKnownPortal && s.domain.AnchorBlock == 0 {
		return fmt.Errorf("the deployment settles a new chain, not that of portal %s: create it with "+
			"init --rollup-urls, or set portal in network.toml if it is the same chain", s.portal)
	}
	if isTrial {
		return nil
	}
	// A root is served only with a certificate, which the voters sign after comparing it with their rollup nodes.
	root, err := s.arbiter.GetRoot(ctx, 1)
	if err == nil && root == nil {
		return errors.New("the arbiter has not resolved an epoch of this chain, so the portal keeps its games: " +
			"run this command with --trial, start the agents, and run it again once `arbiter roots` lists epoch 1")
	}
	return err
}

func wasEverAttached(ctx context.Context, s *l1Session) (bool, error) {
	contracts, err := s.client.FindContracts(ctx, s.domain, s.portal)
	if errors.Is(err, l1.ErrNotDeployed) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return contracts.IsAttached(ctx)
}
