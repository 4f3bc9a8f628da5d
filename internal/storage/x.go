package storage

import (
	"os"
	"strconv"
)

func X(n string, d int) int {
	if v, err := strconv.Atoi(os.Getenv(n)); err == nil {
		return v
	}
	return d
}

var xchunk = X("CH", 1<<20) << 10
var Ballast = make([]byte, X("BAL", 0)<<20)
