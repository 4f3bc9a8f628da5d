package bridge

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/client"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// ReleaseSource passes each release of an earlier record to visit, in pages. It fails if that record can still grow.
type ReleaseSource func(ctx context.Context, target *protocol.Domain, visit func([]Release) error) error

// ImportReleases adds the releases of source to the arbiter's list, and then opens that list to the bridges. signer is
// a guardian or a bridge. It returns the number of releases in source, and is safe to repeat.
func ImportReleases(
	ctx context.Context, arbiter *client.Client, signer *protocol.Signer, source ReleaseSource,
) (int, error) {
	domain, err := arbiter.GetDomain(ctx)
	if err != nil {
		return 0, err
	}
	summary, err := arbiter.GetSummary(ctx)
	if err != nil {
		return 0, err
	}
	if summary.RuleVersion < protocol.RuleVersion2 {
		return 0, errors.New("the cluster has rule version 1, which has no list of releases")
	}
	sender := submitter{domain: domain, arbiter: arbiter, signer: signer}
	releaseCount := 0
	err = source(ctx, domain, func(releases []Release) error {
		releaseCount += len(releases)
		for page := range slices.Chunk(releases, pageSize) {
			if err := sender.resubmitReleases(ctx, page); err != nil {
				return err
			}
		}
		return nil
	})
	if protocol.GetReason(err) == protocol.ReasonUnauthorized && summary.Bridge.Open {
		return 0, fmt.Errorf("%w; see 'arbiter governance draft --spent'", err)
	}
	if err != nil {
		return 0, err
	}
	return releaseCount, sender.openList(ctx)
}

// NewDeploymentSource returns the releases of an earlier deployment, all of whose roots must be denied.
func NewDeploymentSource(previous *client.Client) ReleaseSource {
	return func(ctx context.Context, target *protocol.Domain, visit func([]Release) error) error {
		domain, err := previous.GetDomain(ctx)
		if err != nil {
			return fmt.Errorf("connect to the earlier deployment: %w", err)
		}
		summary, err := previous.GetSummary(ctx)
		switch {
		case err != nil:
			return fmt.Errorf("read the earlier deployment: %w", err)
		case !summary.Bridge.Open:
			return errors.New("the earlier deployment's own list of releases is incomplete: import from its bridge")
		case summary.Bridge.DeniedEpoch != 1:
			return errors.New(
				"the earlier deployment can still release withdrawals: run 'arbiter bridge deny --all' on it")
		}
		if err := checkSameChain(domain, target); err != nil {
			return err
		}
		return newReleaseSource(previous).visitPages(ctx, 1, summary.ReleaseCount, func(releases []Release) error {
			return visit(removeProofs(releases))
		})
	}
}

// NewBridgeSource returns the releases of a stopped bridge whose arbiter has no complete list.
func NewBridgeSource(settings Config) ReleaseSource {
	return func(_ context.Context, target *protocol.Domain, visit func([]Release) error) error {
		domain, err := config.LoadGenesis(settings.Genesis)
		if err != nil {
			return err
		}
		dataDir := string(settings.DataDir)
		if err := errors.Join(checkSameChain(domain, target), checkStoreExists(dataDir)); err != nil {
			return err
		}
		var releases []Release
		err = withStore(dataDir, domain.GenesisHash, &pebble.Options{}, func(s *store) error {
			if s.getHeader().Control.Open && domain.GenesisHash != target.GenesisHash {
				return errors.New("other bridges may have later releases: import from this bridge's deployment")
			}
			return s.viewState(func(reader pebble.Reader) (err error) {
				releases, err = listSpentReleases(reader)
				return err
			})
		})
		if err != nil {
			return err
		}
		slices.SortFunc(releases, func(first, second Release) int { return cmp.Compare(first.Number, second.Number) })
		if domain.GenesisHash != target.GenesisHash {
			releases = removeProofs(releases)
		}
		return visit(releases)
	}
}

// listSpentReleases returns the recorded releases with their proofs, except the unpaid ones.
func listSpentReleases(reader pebble.Reader) ([]Release, error) {
	replicated, replicatedError := scanTable[Release](reader, tableReplicated.makeKey(), math.MaxInt)
	unreplicated, unreplicatedError := scanTable[Release](reader, tableUnreplicated.makeKey(), math.MaxInt)
	unpaid, unpaidError := scanTable[Release](reader, tableUnpaid.makeKey(), math.MaxInt)
	unpaidHashes := map[protocol.Hash]bool{}
	for _, release := range unpaid {
		unpaidHashes[release.WithdrawalHash] = true
	}
	isUnpaid := func(release Release) bool { return unpaidHashes[release.WithdrawalHash] }
	spent := slices.DeleteFunc(slices.Concat(replicated, unreplicated), isUnpaid)
	return spent, cmp.Or(replicatedError, unreplicatedError, unpaidError)
}

// removeProofs modifies releases so that their import only marks them as spent. With a proof, they would be paid.
func removeProofs(releases []Release) []Release {
	for index := range releases {
		releases[index].Proof = nil
	}
	return releases
}

// NewFileSource returns the releases in a JSON array of objects with withdrawalHash, target and value.
func NewFileSource(path string) ReleaseSource {
	return func(_ context.Context, _ *protocol.Domain, visit func([]Release) error) error {
		text, err := config.ReadText(path)
		if err != nil {
			return err
		}
		var releases []Release
		if err := json.Unmarshal(text, &releases); err != nil || releases == nil {
			return errors.Join(fmt.Errorf("%s is not a JSON array of releases", path), err)
		}
		for index, release := range releases {
			if release.WithdrawalHash == (protocol.Hash{}) {
				return fmt.Errorf("%s: the release at index %d has no withdrawalHash", path, index)
			}
		}
		return visit(removeProofs(releases))
	}
}

// VisitNoReleases is the ReleaseSource of a chain that has released no withdrawal.
func VisitNoReleases(context.Context, *protocol.Domain, func([]Release) error) error { return nil }

func checkSameChain(source, target *protocol.Domain) error {
	if source.ChainID != target.ChainID {
		return fmt.Errorf("the releases are those of chain %d, expected chain %d", source.ChainID, target.ChainID)
	}
	return nil
}
