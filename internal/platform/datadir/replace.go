package datadir

// ReplacePin overwrites the pin of a directory that the caller has opened. A migration calls it before it changes any
// content, so that an earlier version refuses the directory from then on.
func ReplacePin(path string, pin Pin) error { return writePin(path, pin) }
