package service

import (
	"runtime/debug"
	"sync"
)

// programVersion is set by scripts/release through the linker.
var programVersion string

// GetVersion returns the release version, or else the module version that the Go toolchain derived from the commit.
var GetVersion = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && programVersion == "" {
		return info.Main.Version
	}
	return programVersion
})
