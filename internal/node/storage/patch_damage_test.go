package storage

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// changePairs returns a copy of pairs in which about a fifth is deleted, a fifth is changed and a fifth is new.
func changePairs(pairs map[string]string, random *rand.Rand) map[string]string {
	changed := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(pairs)) {
		switch value := pairs[key]; random.IntN(5) {
		case 0:
		case 1:
			changed[key] = generateText(random, len(value))
		case 2:
			changed[key], changed[key+"+"] = value, value
		default:
			changed[key] = value
		}
	}
	return changed
}

// damageFile writes in place, so the damage reaches every generation that links the file.
func damageFile(t *testing.T, path string, random *rand.Rand) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	offset := random.IntN(len(content) + 1)
	switch random.IntN(4) {
	case 0:
		require.NoError(t, os.Remove(path))
		return
	case 1:
		content = content[:offset]
	case 2:
		clear(content[offset:min(offset+512, len(content))])
	default:
		copy(content[offset:], generateText(random, 1))
	}
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestInterruptedPatchResumesFromAnotherPeerAfterDamage(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, pairs := rand.New(rand.NewPCG(seed, 0)), map[string]string{}
			addPairs(pairs, random, "b", 20, 2000)
			addPairs(pairs, random, "h", 500, 8)
			receiver, firstPairs := newFixtureWith(t, pairs), changePairs(pairs, random)
			receiver.closeStore()
			_, err := receiver.pullPatch(newFixtureWith(t, firstPairs), 500+random.Int64N(6000))
			require.Error(t, err)
			partialNames, err := receiver.directory.listPartialGenerations()
			require.NoError(t, err)
			paths := slices.Concat(receiver.findFiles(partialNames[0]+"/*/*"),
				receiver.findFiles(receiver.directory.Manifest().Generation+"/*/*"))
			for _, index := range random.Perm(len(paths))[:random.IntN(4)] {
				damageFile(t, paths[index], random)
			}
			source := newFixtureWith(t, changePairs(firstPairs, random))
			if _, err := receiver.pullPatch(source, math.MaxInt64); err != nil {
				receiver.requirePatch(source)
			} else {
				receiver.requireStateOf(source)
			}
		})
	}
}
