package service

import (
	"runtime/debug"
	"sync"
)

// releaseVersion is set by scripts/release through the linker.
var releaseVersion string

// GetVersion returns the release version, or else the module version that the Go toolchain derived from the commit.
var GetVersion = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && releaseVersion == "" {
		return info.Main.Version
	}
	return releaseVersion
})
