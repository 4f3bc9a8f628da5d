package replica

import (
	"path/filepath"

	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

const restoreMarkerName = "restored.json"

// RestoreMarker identifies a data directory that a restore wrote.
type RestoreMarker struct {
	ClusterID protocol.Hash `json:"clusterId"`
	// ReplacedClusterID is that of the restore's source.
	ReplacedClusterID protocol.Hash `json:"replacedClusterId"`
	// RequiresFence is set if the replaced cluster's keys can certify for the restored one.
	RequiresFence bool `json:"requiresFence"`
}

// GetRestoreMarkerFile returns the marker's file in a data directory.
func GetRestoreMarkerFile(dataDir string) statefile.File[RestoreMarker] {
	path := filepath.Join(dataDir, restoreMarkerName)
	return statefile.File[RestoreMarker]{Path: path, OnDamage: statefile.RecoverFromPeers}
}

func (o *Options) getRestoreMarkerFile() statefile.File[RestoreMarker] {
	file := GetRestoreMarkerFile(o.DataDir)
	file.FS, file.Logger = o.FS, o.Logger
	return file
}
