package admission

import "time"

// Cost is estimated CPU time. Measured time would charge a client for every preemption of the worker that serves it.
type Cost = time.Duration

// The cost model. Only the ratios matter.
const (
	// CostRequest covers scheduling, one look-up and the reply.
	CostRequest = 10 * time.Microsecond
	// CostSignature covers one signature recovery or one signing.
	CostSignature = 60 * time.Microsecond
	// CostJSONByte covers decoding or encoding one byte, and CostRawByte scanning, hashing or copying one.
	CostJSONByte = 10 * time.Nanosecond
	CostRawByte  = 3 * time.Nanosecond
	// MaxJobCost is the size of the jobs into which long work is divided.
	MaxJobCost = 500 * time.Microsecond
)

// EstimateClaimRead returns the cost of reading the checkpoints of one claim.
func EstimateClaimRead(segmentCount int) Cost {
	return 5*time.Microsecond + Cost(segmentCount)*16*time.Nanosecond
}
