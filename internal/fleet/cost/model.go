// Package cost is the CPU time that the stand-in for a proof system charges for each task of a proof.
package cost

import (
	"fmt"
	"time"
)

// Profile divides the cost of a proof among its tasks. The zero value is Default.
type Profile string

// The profiles. journal/split-proofs.md has the published measurements from which their shares come.
const (
	// Default resembles a prover with cheap recursion.
	Default Profile = "default"
	// Expensive resembles one whose joins and final wrap take much longer.
	Expensive Profile = "expensive"
)

// ParseProfile returns the profile with the name.
func ParseProfile(name string) (Profile, error) {
	if profile := Profile(name); profile == Default || profile == Expensive {
		return profile, nil
	}
	return "", fmt.Errorf("the proof profile is %q, expected %s or %s", name, Default, Expensive)
}

// MarshalText implements encoding.TextMarshaler.
func (p Profile) MarshalText() ([]byte, error) { return []byte(p), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Profile) UnmarshalText(text []byte) (err error) {
	*p, err = ParseProfile(string(text))
	return err
}

// Model gives the cost of each task. A proof with one leaf costs Total, and each further leaf adds one join.
type Model struct {
	Total   time.Duration
	Profile Profile
}

// getShare returns a number of thousandths of Total, which depends on the profile.
func (m Model) getShare(defaultShare, expensiveShare int64) time.Duration {
	if m.Profile == Expensive {
		return time.Duration(int64(m.Total) * expensiveShare / 1000)
	}
	return time.Duration(int64(m.Total) * defaultShare / 1000)
}

// Execute returns the cost of the serial pass over a whole segment.
func (m Model) Execute() time.Duration { return m.getShare(20, 20) }

// Leaf returns the cost of proving blockCount of a segment's segmentBlockCount blocks.
func (m Model) Leaf(blockCount, segmentBlockCount int) time.Duration {
	return Prorate(m.Total-m.Execute()-m.Wrap(), blockCount, segmentBlockCount)
}

// Join returns the cost of combining the proofs of two adjacent ranges.
func (m Model) Join() time.Duration { return m.getShare(10, 50) }

// Wrap returns the cost of the last task, which makes the proof of a segment ready for its receipt.
func (m Model) Wrap() time.Duration { return m.getShare(35, 200) }

// Prorate returns the part of a segment's cost that falls on blockCount of its segmentBlockCount blocks.
func Prorate(cost time.Duration, blockCount, segmentBlockCount int) time.Duration {
	return time.Duration(float64(cost) * float64(blockCount) / float64(segmentBlockCount))
}
