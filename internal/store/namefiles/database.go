package namefiles

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"

	"github.com/ark-registry/ark/internal/store/files"
)

const (
	// lease is how long a process keeps the database open. One that has it open for writing shuts all others out, and to open it
	// for each read would cost a hundred times what the read does.
	lease = 100 * time.Millisecond
	// patience bounds the wait for a process that does not let go of the database, such as one that has been suspended.
	patience     = 30 * time.Second
	maxReaders   = 8
	pollInterval = 2 * time.Millisecond
)

var errBusy = errors.New("another program keeps it open, and may have been suspended")

// A database is a bbolt file that processes take turns at.
type database struct {
	path  string
	locks *locks

	// readers bounds the transactions that are open. With thousands, they spend their time queueing for bbolt's own locks.
	readers chan struct{}
	// changing is held to begin or end a lease. If all who found no lease queued for mu, each of them would wait out a commit.
	changing sync.Mutex

	mu       sync.RWMutex // each transaction holds it for reading
	db       *bbolt.DB    // nil between leases
	err      error        // why this lease has no db, so that a thousand callers do not each wait to learn that
	writable bool         // there has been a write, so every lease is for writing
	expiry   *time.Timer
}

// transact runs do in a transaction. A read of a database that does not exist does nothing.
func (d *database) transact(write bool, do func(*bbolt.Tx) error) (err error) {
	if !write {
		d.readers <- struct{}{}
		defer func() { <-d.readers }()
	}
	if !d.enter(write) {
		return nil
	}
	defer d.mu.RUnlock()
	switch {
	case d.err != nil:
		err = d.err
	case write:
		err = guard(func() error { return d.db.Update(do) })
	default:
		err = guard(func() error { return d.db.View(do) })
	}
	if err != nil {
		return fmt.Errorf("%s: %v", d.path, err) // It is not wrapped, lest it pass for the absence of a name's file.
	}
	return nil
}

// enter joins a lease, or begins one, and leaves mu locked for reading. It returns false if there is no database to read.
func (d *database) enter(write bool) bool {
	if d.join(write) {
		return true
	}
	if _, err := os.Stat(d.path); !write && errors.Is(err, fs.ErrNotExist) {
		return false
	}
	d.changing.Lock()
	defer d.changing.Unlock()
	if d.join(write) {
		return true
	}
	d.mu.Lock()
	d.close()
	d.writable = d.writable || write
	d.err = guard(d.open)
	d.expiry = time.AfterFunc(lease, d.release)
	d.mu.Unlock()
	return d.join(write)
}

func (d *database) join(write bool) bool {
	d.mu.RLock()
	if d.expiry != nil && (d.writable || !write) {
		return true
	}
	d.mu.RUnlock()
	return false
}

// guard turns the panic with which bbolt meets a damaged page into an error.
func guard(do func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if damage := recover(); damage != nil {
			err = fmt.Errorf("it is damaged: %v", damage)
		}
	}()
	return do()
}

func (d *database) open() (err error) {
	if d.writable {
		if err := files.CreateFrom(d.path, initialize, 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	// Whoever waits for the database holds this lock, so a busy process cannot take one lease after another. It is only for fairness,
	// and a reader of a directory that cannot be written goes without.
	var leave func()
	deadline := time.Now().Add(patience)
	for leave, err = d.locks.try(""); leave == nil && err == nil && time.Until(deadline) > patience-10*lease; leave, err = d.locks.try("") {
		time.Sleep(pollInterval)
	}
	if leave != nil {
		defer leave()
	}
	options := &bbolt.Options{ReadOnly: !d.writable, Timeout: time.Nanosecond, FreelistType: bbolt.FreelistMapType, NoStatistics: true, OpenFile: openExisting}
	for ; time.Now().Before(deadline); time.Sleep(pollInterval) {
		if d.db, err = bbolt.Open(d.path, 0, options); err == nil {
			return d.db.View(checkFormat)
		} else if !errors.Is(err, bbolterrors.ErrTimeout) {
			return err
		}
	}
	return errBusy
}

// initialize makes a temporary file an empty database, so that a crash leaves no half of one under the real name.
func initialize(temp io.Writer) error {
	db, err := bbolt.Open(temp.(*os.File).Name(), 0, &bbolt.Options{OpenFile: openExisting})
	if err != nil {
		return err
	}
	err = db.Update(func(tx *bbolt.Tx) error {
		_, indexErr := tx.CreateBucket(indexBucket)
		_, largeErr := tx.CreateBucket(largeBucket)
		return errors.Join(indexErr, largeErr)
	})
	return errors.Join(err, db.Close(), giveToDirsOwner(temp))
}

func checkFormat(tx *bbolt.Tx) error {
	if tx.Bucket(indexBucket) == nil || tx.Bucket(largeBucket) == nil {
		return fmt.Errorf("it has another format than %q, the only one that this program knows. The file has been left as it is", indexBucket)
	}
	return nil
}

func (d *database) release() {
	d.changing.Lock()
	defer d.changing.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.close()
}

func (d *database) close() {
	if d.expiry != nil {
		d.expiry.Stop()
	}
	if d.db != nil {
		_ = d.db.Close() // Every transaction has been synced.
	}
	d.db, d.err, d.expiry = nil, nil, nil
}
