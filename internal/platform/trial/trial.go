// Package trial reads the switches of experiments.
package trial

import (
	"os"
	"strconv"
)

// GetSwitch returns the integer in the environment variable X_name.
func GetSwitch(name string, defaultValue int) int {
	if value, err := strconv.Atoi(os.Getenv("X_" + name)); err == nil {
		return value
	}
	return defaultValue
}
