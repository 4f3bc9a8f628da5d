package replica

import (
	"errors"
	"fmt"
	"slices"

	"arbiter/internal/node/consensus"
	"arbiter/internal/node/storage"
	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

// fence is stored beside the replica's key, outside the data directory. It keeps that copy of the key from signing for
// a cluster that a restore has replaced.
//
// A restored cluster with the old keys gets its first majority only from hosts that have a fence. That majority
// intersects every majority of the replaced cluster, which therefore commits nothing more.
type fence struct {
	// ClusterID is that of the state which the replica opened last.
	ClusterID          protocol.Hash   `json:"clusterId"`
	ReplacedClusterIDs []protocol.Hash `json:"replacedClusterIds,omitempty"`
}

// getFenceFile refuses a damaged fence. As an absent one, it would let the replica rejoin a replaced cluster.
func (o *Options) getFenceFile() statefile.File[fence] {
	return statefile.File[fence]{
		FS: o.FS, Path: o.FencePath, OnDamage: statefile.Refuse,
		Remedy: "delete it only if data_dir and peers belong to the cluster of the latest restore, or if the " +
			"deployment has never been restored",
	}
}

// markDirectoryUntrusted makes a replica copy its state from a majority, instead of starting from a restored directory
// that requires a fence which this host lacks.
func markDirectoryUntrusted(options *Options) error {
	if options.FencePath == "" {
		return nil
	}
	if saved, err := options.getFenceFile().LoadValue(); err != nil || saved.ClusterID != (protocol.Hash{}) {
		return err
	}
	if marker, err := options.getRestoreMarkerFile().LoadValue(); err == nil && !marker.RequiresFence {
		return nil
	}
	reason := fmt.Sprintf("the restore kept the old signers, but %s is absent, so the old replica may still start on "+
		"another host; unless a majority of the restored replicas runs, follow `arbiter init --replace-signers`, or "+
		"restore again with --keep-signers", options.FencePath)
	options.Logger.Error("waiting for a majority of the restored cluster", "reason", reason)
	directory, err := storage.OpenDirectory(options.FS, options.DataDir)
	if err != nil {
		return err
	}
	err = directory.Update(func(manifest *storage.Manifest) { manifest.UntrustedReason = reason })
	return errors.Join(err, directory.Close())
}

// updateFence returns an error unless the replica may take part in the cluster clusterID.
func updateFence(options *Options, clusterID protocol.Hash) error {
	if options.FencePath == "" {
		return nil
	}
	saved, err := options.getFenceFile().LoadValue()
	if err != nil {
		return fmt.Errorf("%w: %w", consensus.ErrMisconfigured, err)
	}
	if slices.Contains(saved.ReplacedClusterIDs, clusterID) {
		return fmt.Errorf("%w: data_dir belongs to cluster %s, which a restore has replaced according to %s; "+
			"use the restored directory or an empty one", consensus.ErrMisconfigured, clusterID, options.FencePath)
	}
	if saved.ClusterID != clusterID {
		if err := saveFence(options, saved, clusterID); err != nil {
			return err
		}
	}
	// The marker applies only to the first start, so that a later loss of the fence discards no state.
	return options.getRestoreMarkerFile().Remove()
}

func saveFence(options *Options, saved fence, clusterID protocol.Hash) error {
	marker, markerError := options.getRestoreMarkerFile().LoadValue()
	isRestored := markerError != nil || marker.ClusterID == clusterID
	isRequired := isRestored && marker.RequiresFence && saved.ClusterID != protocol.Hash{}
	for _, id := range []protocol.Hash{saved.ClusterID, marker.ReplacedClusterID} {
		if isRestored && id != (protocol.Hash{}) && !slices.Contains(saved.ReplacedClusterIDs, id) {
			saved.ReplacedClusterIDs = append(saved.ReplacedClusterIDs, id)
		}
	}
	saved.ClusterID = clusterID
	if err := options.getFenceFile().SaveValue(saved); err != nil {
		if isRequired {
			return fmt.Errorf("save the fence: %w", err)
		}
		options.Logger.Warn("cannot save the fence, so a restore needs new signers", "error", err)
	}
	return nil
}
