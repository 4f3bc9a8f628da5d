package storage

import "arbiter/internal/node/storage/raftlog"

// Log is raftlog.Log.
type Log = raftlog.Log

// HardState is raftlog.HardState.
type HardState = raftlog.HardState
