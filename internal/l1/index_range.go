package l1

import (
	"cmp"
	"slices"
)

// indexRange is the block numbers or list indexes from Start to End - 1.
type indexRange struct {
	Start uint64 `json:"start"`
	End   uint64 `json:"end"`
}

func (r indexRange) isEmpty() bool { return r.Start >= r.End }

func (r indexRange) hasIndex(index uint64) bool { return r.Start <= index && index < r.End }

// indexSet is a union of non-empty ranges, which ascend and do not touch. Its methods never modify the receiver.
type indexSet []indexRange

func (s indexSet) addRanges(ranges ...indexRange) (union indexSet) {
	all := slices.DeleteFunc(slices.Concat(s, ranges), indexRange.isEmpty)
	slices.SortFunc(all, func(a, b indexRange) int { return cmp.Compare(a.Start, b.Start) })
	for _, next := range all {
		if last := len(union) - 1; last >= 0 && next.Start <= union[last].End {
			union[last].End = max(union[last].End, next.End)
		} else {
			union = append(union, next)
		}
	}
	return union
}

func (s indexSet) removeRange(removed indexRange) indexSet {
	var parts []indexRange
	for _, r := range s {
		parts = append(parts,
			indexRange{r.Start, min(r.End, removed.Start)}, indexRange{max(r.Start, removed.End), r.End})
	}
	return indexSet{}.addRanges(parts...)
}

// getLastRange returns the range with the highest indexes, which is empty if the set is.
func (s indexSet) getLastRange() indexRange {
	if len(s) == 0 {
		return indexRange{}
	}
	return s[len(s)-1]
}
