package keys

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/miekg/pkcs11"
)

// errPINRejected is returned without a further login, because a token locks itself after a few wrong PINs.
var errPINRejected = errors.New("the token has rejected the PIN, which is not tried again until it changes")

// tokenModules maps a library's path to its *tokenModule. A library's state is global to the process.
var tokenModules sync.Map

// tokenModule is a PKCS#11 library, which all its keys share.
type tokenModule struct {
	path string
	// resetMutex is held for reading during each call into library, and guards generation.
	resetMutex sync.RWMutex
	// generation increases with each reset, which invalidates all handles.
	generation uint64

	// loginMutex serializes openSession, which alone writes the fields below.
	loginMutex   sync.Mutex
	library      *pkcs11.Ctx
	rejectedPINs map[tokenPIN]error
}

type tokenPIN struct{ serial, label, pin string }

// getTokenModule does not load the library.
func getTokenModule(path string) *tokenModule {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		path = resolved
	}
	module, _ := tokenModules.LoadOrStore(path, &tokenModule{path: path, rejectedPINs: map[tokenPIN]error{}})
	return module.(*tokenModule)
}

// resetIfIdle makes the next session initialize the library again, which is when a library looks for its devices.
func (m *tokenModule) resetIfIdle() {
	if !m.resetMutex.TryLock() {
		return
	}
	defer m.resetMutex.Unlock()
	if m.library != nil {
		_ = m.library.Finalize() // It fails if the library is not initialized.
	}
	m.generation++
}

// openSession returns a session that is logged in to the token that selector matches. It requires resetMutex.
func (m *tokenModule) openSession(selector attributes, pinPath string) (pkcs11.SessionHandle, error) {
	pin, err := ReadPassword(pinPath)
	if err != nil {
		return 0, fmt.Errorf("pin-source: %w", err)
	}
	m.loginMutex.Lock()
	defer m.loginMutex.Unlock()
	if err := m.initializeLibrary(); err != nil {
		return 0, err
	}
	slot, token, err := m.findToken(selector)
	if err != nil {
		return 0, err
	}
	attempt := tokenPIN{serial: token.SerialNumber, label: token.Label, pin: pin}
	if err := m.rejectedPINs[attempt]; err != nil {
		return 0, err
	}
	// rejectedPINs does not survive a restart of the service.
	if token.Flags&pkcs11.CKF_USER_PIN_FINAL_TRY != 0 {
		return 0, fmt.Errorf("token %q has only its last attempt left: check the PIN in %s, and log in once with the "+
			"token's own tools", token.Label, pinPath)
	}
	session, err := m.library.OpenSession(slot, pkcs11.CKF_SERIAL_SESSION)
	if err != nil {
		return 0, fmt.Errorf("open a session of token %q: %w", token.Label, err)
	}
	err = m.library.Login(session, pkcs11.CKU_USER, pin)
	if err == nil || errors.Is(err, pkcs11.Error(pkcs11.CKR_USER_ALREADY_LOGGED_IN)) {
		return session, nil
	}
	_ = m.library.CloseSession(session)
	if errors.Is(err, pkcs11.Error(pkcs11.CKR_PIN_INCORRECT)) ||
		errors.Is(err, pkcs11.Error(pkcs11.CKR_PIN_LEN_RANGE)) {
		m.rejectedPINs[attempt] = fmt.Errorf("%s: %w: %w", pinPath, errPINRejected, err)
		return 0, m.rejectedPINs[attempt]
	}
	return 0, fmt.Errorf("log in to token %q: %w", token.Label, err)
}

func (m *tokenModule) initializeLibrary() error {
	if m.library == nil {
		if m.library = pkcs11.New(m.path); m.library == nil {
			return fmt.Errorf("module-path %s is not a loadable PKCS#11 library", m.path)
		}
	}
	err := m.library.Initialize()
	if err != nil && !errors.Is(err, pkcs11.Error(pkcs11.CKR_CRYPTOKI_ALREADY_INITIALIZED)) {
		return fmt.Errorf("initialize %s: %w", m.path, err)
	}
	return nil
}

// findToken requires exactly one match, so that the PIN goes to no other token.
func (m *tokenModule) findToken(selector attributes) (slot uint, token pkcs11.TokenInfo, err error) {
	slots, err := m.library.GetSlotList(true)
	if err != nil {
		return 0, token, fmt.Errorf("list the slots of %s: %w", m.path, err)
	}
	matchCount := 0
	for _, candidate := range slots {
		info, err := m.library.GetTokenInfo(candidate)
		if err == nil && matchesToken(selector, info) {
			slot, token = candidate, info
			matchCount++
		}
	}
	if matchCount != 1 {
		return 0, token, fmt.Errorf("%d tokens of %s match token %q and serial %q, expected 1",
			matchCount, m.path, selector["token"], selector["serial"])
	}
	return slot, token, nil
}

func matchesToken(selector attributes, info pkcs11.TokenInfo) bool {
	for name, actual := range map[string]string{
		"token": info.Label, "serial": info.SerialNumber, "manufacturer": info.ManufacturerID, "model": info.Model,
	} {
		if expected := selector[name]; expected != "" && expected != actual {
			return false
		}
	}
	return info.Flags&pkcs11.CKF_TOKEN_INITIALIZED != 0
}
