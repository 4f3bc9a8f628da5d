package admission

import (
	"encoding/base64"
	"encoding/binary"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"

	"arbiter/protocol"
)

// usedCredential identifies a credential by its signer and its signed content, because a signature has several
// encodings.
type usedCredential struct {
	signer          protocol.Address
	unixTime, nonce uint64
}

// newUsedCredential requires that protocol.RecoverCredentialSigner has accepted credential.
func newUsedCredential(signer protocol.Address, credential string) usedCredential {
	content, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(credential, protocol.CredentialPrefix))
	return usedCredential{signer, binary.BigEndian.Uint64(content), binary.BigEndian.Uint64(content[8:])}
}

// credentialSet contains each added credential at least until that expires. It is safe for concurrent use.
type credentialSet struct {
	capacity int
	// Every credential from before the second of createdAt counts as contained: an earlier process may have added it.
	createdAt time.Time

	mutex  sync.Mutex
	recent lru.BasicLRU[usedCredential, struct{}]
	// evictedTimes holds the latest time of each signer's credentials that have left recent. All of that signer's
	// credentials up to this time count as contained.
	evictedTimes map[protocol.Address]uint64
	prunedAt     time.Time
}

func newCredentialSet(capacity int) *credentialSet {
	return &credentialSet{
		capacity: capacity, recent: lru.NewBasicLRU[usedCredential, struct{}](capacity),
		evictedTimes: map[protocol.Address]uint64{}, createdAt: time.Now(),
	}
}

func (s *credentialSet) hasCredential(key usedCredential) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The monotonic age keeps this bound correct after a step of the wall clock.
	startTime := time.Now().Add(-time.Since(s.createdAt))
	return int64(key.unixTime) < startTime.Unix() || s.recent.Contains(key) ||
		key.unixTime <= s.evictedTimes[key.signer]
}

func (s *credentialSet) addCredential(key usedCredential) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.recent.Len() >= s.capacity {
		oldest, _, _ := s.recent.RemoveOldest()
		s.evictedTimes[oldest.signer] = max(s.evictedTimes[oldest.signer], oldest.unixTime)
	}
	s.recent.Add(key, struct{}{})
	if expiry := time.Now().Add(-protocol.CredentialLifetime); s.prunedAt.Before(expiry) {
		isExpired := func(_ protocol.Address, unixTime uint64) bool { return int64(unixTime) < expiry.Unix() }
		maps.DeleteFunc(s.evictedTimes, isExpired)
		s.prunedAt = time.Now()
	}
}
