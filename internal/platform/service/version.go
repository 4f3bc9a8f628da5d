package service

import (
	"fmt"
	"runtime/debug"
	"sync"

	"arbiter/protocol"
)

// programVersion is set by scripts/release through the linker.
var programVersion string

// GetVersion returns the release version, or else the module version that the Go toolchain derived from the commit.
// A build that has neither, as from a source archive, is named after the latest rule version that it applies.
var GetVersion = sync.OnceValue(func() string {
	if programVersion != "" {
		return programVersion
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" && info.Main.Version != "(devel)" {
		return info.Main.Version
	}
	return fmt.Sprintf("source-rules%d", protocol.LatestRuleVersion)
})
