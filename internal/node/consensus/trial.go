package consensus

import (
	"arbiter/internal/platform/trial"
)

var xInterval, xInFlight, xEarly, maxUnansweredCount = trial.GetSwitch("IV", 1000), trial.GetSwitch("IF", 1), trial.GetSwitch("EARLY", 0), trial.GetSwitch("UN", 3)
