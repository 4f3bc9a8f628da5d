package admission

import (
	"slices"
	"time"

	"arbiter/protocol"
)

// updateClient applies a change that can move the session's client to another class.
func (s *scheduler) updateClient(session *Session, change func(*client)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change(session.client)
	target := session.client.selectClass(time.Now())
	for kind := range session.client.flows {
		if f := &session.client.flows[kind]; len(f.jobs) > 0 && f.class != target {
			s.removeFlow(f)
			s.insertFlow(f, target)
			s.hasWork.Signal()
		}
	}
}

// joinIdentity moves a session to the client of its identity. A new identity inherits the session's record.
func (s *scheduler) joinIdentity(session *Session, identity protocol.Address) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if session.isClosed() || !session.identity.CompareAndSwap(nil, &identity) {
		return false
	}
	if s.identities[identity] == nil {
		s.identities[identity] = session.client
	}
	session.client = s.identities[identity]
	session.client.sessionCount++
	return true
}

// removeSession discards the jobs of a closed session.
func (s *scheduler) removeSession(session *Session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if identity := session.identity.Load(); identity != nil {
		session.client.sessionCount--
		s.forgetIdentity(*identity)
	}
	for kind := range session.client.flows {
		f := &session.client.flows[kind]
		if len(f.jobs) == 0 {
			continue
		}
		s.removeFlow(f)
		if f.jobs = slices.DeleteFunc(f.jobs, func(queued job) bool { return queued.session == session }); len(f.jobs) > 0 {
			s.insertFlow(f, f.class)
		}
	}
}

// forgetIdentity deletes the client of an identity without sessions. That of a bonded identity is kept until its
// strikes have expired, so that reconnecting does not clear them.
func (s *scheduler) forgetIdentity(identity protocol.Address) {
	switch c := s.identities[identity]; {
	case c.sessionCount > 0 || c.isRetained:
	case c.isBonded && time.Until(c.strikesExpireAt) > 0:
		c.isRetained = true
		time.AfterFunc(time.Until(c.strikesExpireAt), func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			c.isRetained = false
			s.forgetIdentity(identity)
		})
	default:
		delete(s.identities, identity)
	}
}
