package epp

import (
	"errors"
	"io/fs"
	"time"

	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

// FailAccountSyncs lets the next few writes of the account's file put it in place, and then fail.
func (s *Server) FailAccountSyncs(count int) {
	s.account.mu.Lock()
	defer s.account.mu.Unlock()
	s.account.replace = func(path string, text []byte, perm fs.FileMode) error {
		err := files.Replace(path, text, perm)
		if count--; count >= 0 {
			err = errors.New("the directory cannot be synced")
		}
		return err
	}
}

// HoldAsFirstFormat stores a domain as 691265f4 did after a hold, given the name's newest record.
func (s *Server) HoldAsFirstFormat(r *record.Record) error {
	return s.store.do(func(t *tx) error {
		d := get[domain](t, domains.of(r.Name))
		d.setStatuses([]string{clientHold})
		d.Version, d.Digest, d.Key = r.Version, r.Digest(), record.PublicKey{}
		t.put(domains.of(r.Name), d)
		return nil
	})
}

// DamageReceipt makes the receipt of a domain's last command unreadable.
func (s *Server) DamageReceipt(name string) error {
	return s.store.db.Set([]byte(receipts+domains.of(name)), []byte("damaged"), nil)
}

// FailTransaction has one transaction meet an error of the disk.
func (s *Server) FailTransaction(err error) error {
	return s.store.do(func(t *tx) error { t.note(err); return nil })
}

// SetRoom lowers the number of writes of one class that may wait, so that a test need not make ten thousand.
func (s *Server) SetRoom(room int) {
	s.backlog.mu.Lock()
	defer s.backlog.mu.Unlock()
	s.backlog.room = room
}

// Redate changes the date of a domain's last update. With asOlder it is stored as by 95d457b7, which had no IsDated.
func (s *Server) Redate(name string, by time.Duration, asOlder bool) error {
	return s.store.do(func(t *tx) error {
		d := get[domain](t, domains.of(name))
		d.Updated, d.IsDated = d.Updated.Add(by), d.IsDated && !asOlder
		t.put(domains.of(name), d)
		return nil
	})
}
