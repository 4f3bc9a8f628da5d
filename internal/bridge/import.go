package bridge

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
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
	ctx context.Context, arbiter *client.Client, signer protocol.DigestSigner, source ReleaseSource,
) (int, error) {
	domain, err := arbiter.GetDomain(ctx)
	if err != nil {
		return 0, err
	}
	return submitter{domain: domain, arbiter: arbiter, signer: signer}.importReleases(ctx, source)
}

// CheckMayOpenList refuses an import that would let the bridges of network pay beside its portal.
func CheckMayOpenList(ctx context.Context, arbiter *client.Client, network config.Network) error {
	domain, domainError := arbiter.GetDomain(ctx)
	summary, summaryError := arbiter.GetSummary(ctx)
	if err := cmp.Or(domainError, summaryError); err != nil {
		return err
	}
	if !summary.Bridge.Open && (domain.Vault != nil || network.Portal != protocol.Address{}) {
		return errors.New("a portal pays this chain's withdrawals, and an import would let another payer pay them " +
			"again: withdraw through the portal, which has its own record and needs no import")
	}
	return nil
}

func (s submitter) importReleases(ctx context.Context, source ReleaseSource) (int, error) {
	summary, err := s.arbiter.GetSummary(ctx)
	if err != nil {
		return 0, err
	}
	if summary.RuleVersion < protocol.RuleVersion2 {
		return 0, errors.New("the cluster has rule version 1, which has no list of releases")
	}
	s.ruleVersion = summary.RuleVersion
	releaseCount := 0
	err = source(ctx, s.domain, func(releases []Release) error {
		releaseCount += len(releases)
		return s.resubmitReleases(ctx, releases)
	})
	if protocol.GetReason(err) == protocol.ReasonUnauthorized && summary.Bridge.Open {
		return 0, fmt.Errorf("%w; see 'arbiter governance draft --spent'", err)
	}
	if protocol.GetReason(err) == protocol.ReasonRootDenied {
		return 0, fmt.Errorf("%w, so only a restore can list this paid withdrawal. %s", err, secondRestoreAdvice)
	}
	if err != nil {
		return 0, err
	}
	return releaseCount, s.openList(ctx)
}

// newIncompleteListError names the source of the releases that a deployment with a closed list lacks.
func newIncompleteListError(domain *protocol.Domain) error {
	advice := "import from the deployment that it has replaced"
	if domain.RuleVersion < protocol.RuleVersion2 {
		advice = "import from its bridge"
	}
	return fmt.Errorf("the source deployment's own list of releases is incomplete: %s", advice)
}

// checkRecordIsComplete returns nil if an import may open the list of target with a record of the source deployment.
// Only a bridge of rule version 1 has paid withdrawals while its arbiter's list was closed.
func checkRecordIsComplete(recorded header, releases []Release, source, target *protocol.Domain) error {
	isOwn := func(release Release) bool { return isOwnPayment(release, source, target) }
	switch {
	case recorded.ReleaseCount < recorded.Replaced.ReleaseCount:
		return fmt.Errorf("the record has lost %d releases through damage: use another bridge's, or --from-file",
			recorded.Replaced.ReleaseCount-recorded.ReleaseCount)
	case source.GenesisHash != target.GenesisHash && (source.Vault != nil || recorded.PaidOnL1):
		return errPaidByPortal
	case recorded.Control.Open && source.GenesisHash != target.GenesisHash:
		return errLaterReleases
	case recorded.Control.Open, slices.ContainsFunc(releases, isOwn):
		return nil
	case source.RuleVersion >= protocol.RuleVersion2:
		return newIncompleteListError(source)
	case recorded.ReleaseCount == 0:
		return errors.New("the bridge has recorded no release: use the bridge that has paid them, or --none")
	}
	return nil
}

// isOwnPayment also holds for a release with a proof in the same deployment: a restore from before the first import
// closes the list of a deployment whose bridges have paid since.
func isOwnPayment(release Release, source, target *protocol.Domain) bool {
	return !release.Imported && (release.Proof == nil || source.GenesisHash == target.GenesisHash)
}

var errPaidByPortal = errors.New("the earlier deployment pays through a portal, so its list lacks the paid " +
	"withdrawals: attach the new deployment to that portal instead")

var errLaterReleases = errors.New("other bridges may have later releases: import from this bridge's deployment")

// hasOpenList reports whether the bridge's arbiter answers, and has opened its list since the bridge stopped.
func hasOpenList(ctx context.Context, settings Config, domain *protocol.Domain) bool {
	arbiter, err := settings.NewClient(client.Options{GenesisHash: domain.GenesisHash, Signers: settings.Signers})
	if err != nil {
		return false
	}
	defer arbiter.Close()
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	summary, err := arbiter.GetSummary(ctx)
	return err == nil && summary.Bridge.Open
}

// NewBridgeSource returns the releases of a stopped bridge whose arbiter has no complete list.
func NewBridgeSource(settings Config) ReleaseSource {
	return func(ctx context.Context, target *protocol.Domain, visit func([]Release) error) error {
		domain, err := config.LoadGenesis(settings.Genesis)
		if err != nil {
			return err
		}
		dataDir := string(settings.DataDir)
		if err := errors.Join(checkSameChain(domain, target), checkStoreExists(dataDir)); err != nil {
			return err
		}
		return withStore(dataDir, domain.GenesisHash, &pebble.Options{}, func(s *store) error {
			if err := checkStoreIsComplete(s, domain, target); err != nil {
				return err
			} else if domain.GenesisHash == target.GenesisHash {
				return visitSpentReleases(s.db, s.getHeader(), visit)
			} else if hasOpenList(ctx, settings, domain) {
				return errLaterReleases
			}
			return visitSpentReleases(s.db, s.getHeader(), func(page []Release) error {
				return visit(removeProofs(page))
			})
		})
	}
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
		// An invalid file must mark nothing as spent, so the first pass only checks it.
		if err := visitReleaseFile(path, func([]Release) error { return nil }); err != nil {
			return err
		}
		return visitReleaseFile(path, visit)
	}
}

func visitReleaseFile(path string, visit func([]Release) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(config.NewTextReader(file))
	errSyntax := fmt.Errorf("%s is not a JSON array of releases", path)
	if token, err := decoder.Token(); token != json.Delim('[') {
		return errors.Join(errSyntax, err)
	}
	var page []Release
	for index := 0; decoder.More(); index++ {
		var release Release
		if err := decoder.Decode(&release); err != nil {
			return errors.Join(errSyntax, err)
		} else if release.WithdrawalHash == (protocol.Hash{}) {
			return fmt.Errorf("%s: the release at index %d has no withdrawalHash", path, index)
		}
		if page = append(page, release); len(page) == protocol.MaxBatchReleaseCount {
			if err := visit(removeProofs(page)); err != nil {
				return err
			}
			page = nil
		}
	}
	if token, err := decoder.Token(); token != json.Delim(']') {
		return errors.Join(errSyntax, err)
	} else if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.Join(errSyntax, err)
	}
	return visit(removeProofs(page))
}

// VisitNoReleases is the ReleaseSource of a chain that has released no withdrawal.
func VisitNoReleases(context.Context, *protocol.Domain, func([]Release) error) error { return nil }

func checkSameChain(source, target *protocol.Domain) error {
	if source.ChainID != target.ChainID {
		return fmt.Errorf("the releases are those of chain %d, expected chain %d", source.ChainID, target.ChainID)
	}
	return nil
}
