package history

import (
	"encoding/json"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

func (c *checker) indexReleases(call *Call) error {
	return c.releases.indexPage(c, call, func(item protocol.ReleaseRecord) protocol.Uint64 { return item.Number },
		func() int { return len(c.model.releases) })
}

// indexPackedReleases checks a packed page as the page of arbiter_getReleases that it stands for.
func (c *checker) indexPackedReleases(call *Call) error {
	var packed protocol.PackedReleases
	if err := json.Unmarshal(call.Result, &packed); err != nil {
		return err
	}
	releases, err := protocol.UnpackReleases(packed.Packed, protocol.MaxBatchReleaseCount)
	if err != nil {
		return err
	}
	for index := range releases {
		if releases[index].Proof != nil {
			opstack.NormalizeProof(&releases[index])
		}
	}
	unpacked := *call
	unpacked.Result = []byte(formatJSON(protocol.Page[protocol.ReleaseRecord]{
		Items: protocol.NumberReleases(packed.First, releases), Next: packed.Next,
	}))
	return c.indexReleases(&unpacked)
}

// checkBatches requires that no bridge sends a release before the hold has passed since any client first saw its root.
func (c *checker) checkBatches() {
	for _, w := range c.writes {
		if w.ReleaseBatch == nil {
			continue
		}
		c.report.BatchedReleases += int(c.model.results[w.ID].ReleasedCount)
		for _, release := range w.ReleaseBatch.Releases {
			root, isSeen := c.roots.items[release.Epoch]
			if !release.Imported && (!isSeen || w.firstSent < root.firstSeen+c.header.Hold) {
				c.reportViolation(PromiseHold, "%s released %s at %s, but the root of epoch %d was first seen at %s",
					w.Sender, release.WithdrawalHash, w.firstSent, release.Epoch, root.firstSeen)
			}
		}
	}
}
