package api

import (
	"cmp"

	"arbiter/internal/node/admission"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

func init() {
	registerMethods(
		newArchivePage("arbiter_getGovernance", admission.KindPage, tournament.Archive.GetGovernance),
		newArchivePage("arbiter_getReleases", admission.KindPage, tournament.Archive.GetReleases),
		newArchiveLookup("arbiter_getRelease", admission.KindLookup, tournament.Archive.GetRelease).
			nameKey("WithdrawalHash"),
		newMethod[protocol.PackedReleases]("arbiter_getPackedReleases", admission.KindDispute, 0, getPackedReleases),
	)
}

// getPackedReleases reads a page in one job. It is a short one under contention, as with answerPage.
func getPackedReleases(c *call, params *pageParams) error {
	limit := int(min(cmp.Or(params.Limit, protocol.MaxBatchReleaseCount), protocol.MaxBatchReleaseCount))
	c.answerLinearizably(estimateChunk(chunkLength), func() (page any, err error) {
		if c.session.IsContended(c.work) {
			limit = min(limit, 2*chunkLength)
		}
		err = c.server.replica.ReadArchive(func(archive tournament.Archive) {
			page = archive.GetPackedReleases(params.Cursor, limit)
		})
		return page, err
	})
	return nil
}
