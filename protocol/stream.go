package protocol

// The topics of arbiter_subscribe.
const (
	// TopicRoots streams Root values. Its cursor is an epoch.
	TopicRoots = "roots"
	// TopicEvents streams Event values. Its cursor is an event number.
	TopicEvents = "events"
)

// StreamOptions is the optional third parameter of arbiter_subscribe.
type StreamOptions struct {
	// HeartbeatMs, if positive, makes each notification an Update, and is the longest interval between two of them.
	HeartbeatMs Uint64 `json:"heartbeatMs"`
}

// Update holds consecutive items of a stream. An update without items is a heartbeat.
type Update[T any] struct {
	Items []T `json:"items"`
	// Head is the number of the replica's newest item. The subscriber has caught up once it has received that item.
	Head Uint64 `json:"head"`
	// NowMs is the arbiter time at which Head was the newest item.
	NowMs Uint64 `json:"nowMs"`
}
