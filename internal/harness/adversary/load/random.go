package load

import (
	"math"
	"math/rand/v2"
)

const (
	maxRandomLoadCount = 4
	// maxRandomConnectionCount bounds the connections of one mix to one instance.
	maxRandomConnectionCount = 7000
	// maxRandomBatchLength and maxRandomPaddingBytes are slightly above the replicas' limits.
	maxRandomBatchLength  = 1200
	maxRandomPaddingBytes = 6 << 20
	// replicaPercent of the loads go to the replicas.
	replicaPercent = 80
)

// DrawMix returns one to four random loads.
func DrawMix(random *rand.Rand) []Load {
	loads := make([]Load, 1+random.IntN(maxRandomLoadCount))
	for index := range loads {
		loads[index] = drawLoad(random, maxRandomConnectionCount/len(loads))
	}
	return loads
}

// MutateMix returns a copy of loads in which one load, or one property of it, is drawn again.
func MutateMix(random *rand.Rand, loads []Load) []Load {
	mutated := append([]Load(nil), loads...)
	target := &mutated[random.IntN(len(mutated))]
	drawn := drawLoad(random, maxRandomConnectionCount/len(loads))
	mutations := []func(){
		func() { *target = drawn },
		func() { target.Identity = drawn.Identity },
		func() { target.Pattern = drawn.Pattern },
		func() { target.ConnectionCount = drawn.ConnectionCount },
		func() {
			target.Size = drawn.Size
			target.Length = drawn.Length
		},
	}
	drawElement(random, mutations)()
	return mutated
}

func drawLoad(random *rand.Rand, maxConnections int) Load {
	drawn := Load{
		Service:         ServiceReplica,
		Identity:        drawElement(random, identityClasses),
		Size:            drawElement(random, sizes),
		Pattern:         drawElement(random, patterns),
		HTTPMethod:      drawElement(random, []string{"", "", "", "GET"}),
		IsForwarded:     random.IntN(2) == 0,
		HasCredential:   random.IntN(2) == 0,
		ConnectionCount: drawMagnitude(random, maxConnections),
	}
	if random.IntN(100) >= replicaPercent {
		drawn.Service = drawElement(random, []Service{ServiceRollup, ServiceBridge})
	}
	request := drawElement(random, listRequests(drawn.Service))
	drawn.Request = request.name
	drawn.Variant = request.variant
	// Only a WebSocket authenticates, so an HTTP load is anonymous whichever key signs its submissions.
	drawn.IsWebSocket = drawn.Service == ServiceReplica && !drawn.isRoute() && random.IntN(4) > 0
	switch drawn.Size {
	case SizeBatch:
		drawn.Length = drawMagnitude(random, maxRandomBatchLength)
	case SizePadded, SizeEmptyItems:
		drawn.Length = drawMagnitude(random, maxRandomPaddingBytes)
	}
	return drawn
}

// drawMagnitude returns 1 to maximum. It is the largest of three log-uniform draws, so every order of magnitude occurs
// and heavy loads are the most common.
func drawMagnitude(random *rand.Rand, maximum int) int {
	exponent := math.Cbrt(random.Float64())
	return int(math.Pow(float64(maximum), exponent))
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}
