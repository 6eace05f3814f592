package epp

import (
	"errors"
	"io/fs"

	"github.com/ark-registry/ark/internal/store/files"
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

// SetRoom lowers the number of writes of one class that may wait, so that a test need not make ten thousand.
func (s *Server) SetRoom(room int) {
	s.backlog.mu.Lock()
	defer s.backlog.mu.Unlock()
	s.backlog.room = room
}
