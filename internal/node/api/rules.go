package api

import (
	"arbiter/internal/node/admission"
	"arbiter/internal/tournament"
)

func init() {
	registerMethods(
		newArchivePage("arbiter_getGovernance", admission.KindPage, tournament.Archive.GetGovernance),
		newArchivePage("arbiter_getReleases", admission.KindPage, tournament.Archive.GetReleases),
		newArchiveLookup("arbiter_getRelease", admission.KindLookup, tournament.Archive.GetRelease),
	)
}
