package epp

import (
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/x509"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/crypto/bcrypt"
	"golang.org/x/time/rate"

	"github.com/ark-registry/ark/internal/store/files"
)

const (
	accountFormat = "ark/epp-account/1"

	// RFC 5730 allows passwords of 6 to 16 characters. The gateway asks for more than that minimum of a new one.
	leastPassword, leastNewPassword, maxPassword = 6, 12, 16

	// Each client certificate may fail to log in failureBurst times, and then once in each failureInterval. Failures
	// are counted by certificate. A count by address would let a thief change address, and a count for the whole
	// account would let a thief lock the registrar out.
	failureBurst    = 10
	failureInterval = time.Minute
)

// An account is the registrar's login, and its file.
type account struct {
	Format string `json:"format"`
	ID     string `json:"id"`
	Hash   string `json:"password_bcrypt"`

	path    string
	replace func(path string, text []byte, perm fs.FileMode) error // is files.Replace, except in tests of a failing disk

	mu       sync.Mutex
	accepted []byte                   // the SHA-256 of the password, once it has passed, so that 2,000 sessions need one slow hash
	failures map[string]*rate.Limiter // by a certificate's public key. Only accepted certificates get here, which bounds the map.
}

func readAccount(dir string) (*account, error) {
	a := &account{path: filepath.Join(dir, AccountFile), replace: files.Replace, failures: map[string]*rate.Limiter{}}
	if err := files.ReadJSON(a.path, a); err != nil {
		return nil, err
	}
	if _, err := bcrypt.Cost([]byte(a.Hash)); err != nil || a.Format != accountFormat || !clientID.MatchString(a.ID) {
		return nil, fmt.Errorf("%s is not an account in the format %q", a.path, accountFormat)
	}
	return a, nil
}

// logIn checks an id and a password, and then sets the new password if there is one.
func (a *account) logIn(peer *x509.Certificate, id, password, newPassword string) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	key := string(peer.RawSubjectPublicKeyInfo)
	if a.failures[key] == nil {
		a.failures[key] = rate.NewLimiter(rate.Every(failureInterval), failureBurst)
	}
	if a.failures[key].Tokens() < 1 {
		return refuse(badLoginAndClosing, "too many logins have failed with this certificate: wait for a minute")
	}
	digest := sha256.Sum256([]byte(password))
	isRight := subtle.ConstantTimeCompare(digest[:], a.accepted) == 1 || bcrypt.CompareHashAndPassword([]byte(a.Hash), []byte(password)) == nil
	if !isRight || id != a.ID {
		a.failures[key].Allow()
		return refuse(badLogin, "the id or the password is wrong")
	}
	if a.accepted = digest[:]; newPassword == "" {
		return nil
	}
	if err := a.setPassword(newPassword); err != nil {
		return cmp.Or(a.undoChange(), err)
	}
	return nil
}

func (a *account) setPassword(password string) error {
	hash, err := bcrypt.GenerateFromPassword([]byte(password), bcrypt.DefaultCost)
	if err != nil {
		return err
	} else if err := a.store(string(hash)); err != nil {
		return err
	}
	a.Hash, a.accepted = string(hash), nil
	return nil
}

func (a *account) store(hash string) error {
	privately := func(path string, text []byte, _ fs.FileMode) error { return a.replace(path, text, 0o600) }
	return files.WriteJSON(privately, a.path, &account{Format: a.Format, ID: a.ID, Hash: hash})
}

// undoChange restores the old password's file after a failed change. The new file may be in place despite the error,
// and would take effect at the next start.
func (a *account) undoChange() error {
	var found account
	if files.ReadJSON(a.path, &found) == nil && found.Hash == a.Hash {
		return nil
	} else if err := a.store(a.Hash); err != nil {
		return fmt.Errorf("%w: either password may hold after a restart: %w", errNoReply, err)
	}
	return nil
}
