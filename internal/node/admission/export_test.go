package admission

// IsDemoted reports whether the session's submissions are in a class for senders of junk.
func (s *Session) IsDemoted() bool { return s.selectClass(KindSubmission).isDemoted() }
