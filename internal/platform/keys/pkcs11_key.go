package keys

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"path/filepath"
	"strings"

	"github.com/miekg/pkcs11"

	"arbiter/protocol"
)

// tokenKey is a private key in a PKCS#11 token.
type tokenKey struct {
	module *tokenModule
	// selector holds the path attributes of the URL.
	selector attributes
	pinPath  string
	// idleSessions are logged in. One request at a time uses a session.
	idleSessions chan tokenSession
}

type tokenSession struct {
	handle pkcs11.SessionHandle
	key    pkcs11.ObjectHandle
	// generation is that of the module when the session was opened.
	generation uint64
}

// newTokenKey parses an RFC 7512 URL.
func newTokenKey(path string, query attributes) (*tokenKey, error) {
	selector, err := parseAttributes(path, ";")
	if err != nil {
		return nil, err
	}
	if err := errors.Join(
		selector.checkNames("token", "serial", "manufacturer", "model", "object", "id", "type"),
		query.checkNames("module-path", "pin-source"),
	); err != nil {
		return nil, err
	}
	pinPath := strings.TrimPrefix(query["pin-source"], "file:")
	switch {
	case selector["object"] == "" && selector["id"] == "":
		return nil, errors.New("attribute object or id is required")
	case selector["type"] != "" && selector["type"] != "private":
		return nil, fmt.Errorf("attribute type is %q, expected private", selector["type"])
	case !filepath.IsAbs(query["module-path"]):
		return nil, errors.New("attribute module-path must be the absolute path of the PKCS#11 library")
	case !filepath.IsAbs(pinPath):
		return nil, errors.New("attribute pin-source must be the absolute path of a file with the PIN")
	}
	return &tokenKey{
		module: getTokenModule(query["module-path"]), selector: selector, pinPath: filepath.Clean(pinPath),
		idleSessions: make(chan tokenSession, maxRequestCount),
	}, nil
}

// signDigest makes a second attempt, because an idle session does not survive a restart of the device.
func (k *tokenKey) signDigest(_ context.Context, digest protocol.Hash) (rawSignature, error) {
	signature, err := k.signInSession(digest)
	if err != nil && !errors.Is(err, errPINRejected) {
		k.module.resetIfIdle()
		signature, err = k.signInSession(digest)
	}
	if err != nil {
		return rawSignature{}, err
	}
	scalarSize := len(signature) / 2
	r, s := signature[:scalarSize], signature[scalarSize:]
	return rawSignature{R: new(big.Int).SetBytes(r), S: new(big.Int).SetBytes(s)}, nil
}

func (k *tokenKey) signInSession(digest protocol.Hash) (signature []byte, err error) {
	k.module.resetMutex.RLock()
	defer k.module.resetMutex.RUnlock()
	session, isIdle := k.takeIdleSession()
	if !isIdle {
		if session, err = k.openSession(); err != nil {
			return nil, err
		}
	}
	library := k.module.library
	err = library.SignInit(session.handle, []*pkcs11.Mechanism{pkcs11.NewMechanism(pkcs11.CKM_ECDSA, nil)}, session.key)
	if err == nil {
		signature, err = library.Sign(session.handle, digest[:])
	}
	if err == nil {
		k.idleSessions <- session // There are at most maxRequestCount sessions.
		return signature, nil
	}
	// The other sessions are probably unusable too.
	for hasSession := true; hasSession; session, hasSession = k.takeIdleSession() {
		_ = library.CloseSession(session.handle)
	}
	return nil, fmt.Errorf("sign with CKM_ECDSA: %w", err)
}

func (k *tokenKey) takeIdleSession() (tokenSession, bool) {
	for {
		select {
		case session := <-k.idleSessions:
			if session.generation == k.module.generation {
				return session, true
			}
		default:
			return tokenSession{}, false
		}
	}
}

func (k *tokenKey) openSession() (tokenSession, error) {
	handle, err := k.module.openSession(k.selector, k.pinPath)
	if err != nil {
		return tokenSession{}, err
	}
	key, err := k.findKey(handle)
	if err != nil {
		_ = k.module.library.CloseSession(handle)
	}
	return tokenSession{handle: handle, key: key, generation: k.module.generation}, err
}

func (k *tokenKey) findKey(session pkcs11.SessionHandle) (pkcs11.ObjectHandle, error) {
	template := []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_CLASS, pkcs11.CKO_PRIVATE_KEY)}
	for name, attributeType := range map[string]uint{"object": pkcs11.CKA_LABEL, "id": pkcs11.CKA_ID} {
		if value := k.selector[name]; value != "" {
			template = append(template, pkcs11.NewAttribute(attributeType, value))
		}
	}
	library := k.module.library
	if err := library.FindObjectsInit(session, template); err != nil {
		return 0, fmt.Errorf("find the key: %w", err)
	}
	objects, _, err := library.FindObjects(session, 2)
	if err := errors.Join(err, library.FindObjectsFinal(session)); err != nil {
		return 0, fmt.Errorf("find the key: %w", err)
	}
	if len(objects) != 1 {
		return 0, fmt.Errorf("%d private keys match object %q and id %x, expected 1",
			len(objects), k.selector["object"], k.selector["id"])
	}
	return objects[0], nil
}
