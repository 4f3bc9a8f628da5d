package admission

// IsDemoted reports whether the session's submissions are in the class for senders of junk.
func (s *Session) IsDemoted() bool { return s.selectClass(KindSubmission) == classDemoted }
