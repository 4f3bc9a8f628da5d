// Package docs embeds the part of the manual that a replica serves.
package docs

import _ "embed"

// OpenRPC is the description of the replica's API, which scripts/generate writes.
//
//go:embed openrpc.json
var OpenRPC []byte
