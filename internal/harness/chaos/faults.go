package chaos

import (
	"fmt"
	"slices"
)

// fault injects a failure, heals it, and waits for the recovery.
type fault struct {
	kind   string
	inject func(*injector)
}

// schedules run concurrently, and the faults of each run one at a time. Only the first can cost the majority.
var schedules = [][]fault{
	{
		{"kill", (*injector).killMinority},
		{"terminate", (*injector).terminateMinority},
		{"pause", (*injector).pauseMinority},
		{"long_downtime", (*injector).outlastRetention},
		{"partition", (*injector).partitionMinority},
		{"one_way_partition", (*injector).partitionOneWay},
		{"partial_partition", (*injector).partitionOnePair},
		{"quorum_loss", (*injector).loseQuorum},
		{"power_loss", (*injector).losePower},
		{"overlapping_faults", (*injector).overlapFaults},
		{"wiped_disk", (*injector).wipeMinority},
		{"old_disk", (*injector).restoreMinority},
		{"damaged_disk", (*injector).damageMinority},
		{"full_disk", (*injector).fillDisks},
		{"stalled_disk", (*injector).stallDisks},
		{"wiped_after_acknowledging", (*injector).wipeAfterAcknowledging},
		{"restored_after_acknowledging", (*injector).restoreAfterAcknowledging},
		{"membership_change", (*injector).replaceMember},
		{"leadership_transfer", (*injector).transferLeadership},
	},
	{
		{"delay", (*injector).delayLinks},
		{"clock_jump", (*injector).stepClocks},
	},
	{
		{"proposer_crash", (*injector).crashProposer},
		{"prover_crash", (*injector).crashProvers},
		{"prover_data_loss", (*injector).wipeProvers},
		{"executor_crash", (*injector).crashExecutor},
		{"executor_hang", (*injector).pauseExecutor},
		{"rollup_crash", (*injector).crashRollup},
		{"rollup_lag", (*injector).pauseRollup},
	},
}

// ListFaultKinds returns the kinds that Options.FaultKinds can select.
func ListFaultKinds() (kinds []string) {
	for _, known := range slices.Concat(schedules...) {
		kinds = append(kinds, known.kind)
	}
	return kinds
}

// selectSchedules keeps the faults of the given kinds, or all faults if kinds is empty.
func selectSchedules(kinds []string) (selected [][]fault, err error) {
	for _, kind := range kinds {
		if !slices.Contains(ListFaultKinds(), kind) {
			return nil, fmt.Errorf("unknown fault kind %q, expected one of %v", kind, ListFaultKinds())
		}
	}
	for _, faults := range schedules {
		selected = append(selected, slices.DeleteFunc(slices.Clone(faults), func(candidate fault) bool {
			return len(kinds) > 0 && !slices.Contains(kinds, candidate.kind)
		}))
	}
	return selected, nil
}
