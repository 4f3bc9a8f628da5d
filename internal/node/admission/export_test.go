package admission

// IsDemoted reports whether the session's submissions are in the class for senders of junk.
func (s *Session) IsDemoted() bool { return s.selectClass(KindSubmission) == classDemoted }

// HasCredential reports whether the session's handshake has the class of an identity.
func (s *Session) HasCredential() bool { return s.handshakeClient.Load().address != nil }
