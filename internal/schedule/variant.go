package schedule

import "arbiter/protocol"

// variant selects a slower schedule for the comparison in journal/prover-schedule.md. Releases leave it empty.
//
//	go build -ldflags "-X arbiter/internal/schedule.variant=per-identity" ./cmd/arbiter
//
// "no-escalation" shares receipts but never proves validity. "per-identity" also shares no receipt.
var variant string

// createPrivateSegment returns a segment whose receipt serves one attacker, under a key that is no segment index.
func (d *dispute) createPrivateSegment(index protocol.Uint64) *segment {
	g := &segment{dispute: d, index: index}
	d.segments[protocol.Uint64(len(d.claim.Checkpoints)+len(d.segments))] = g
	return g
}
