package namefiles

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"

	"github.com/ark-registry/ark/internal/store/files"
)

const (
	// lease is how long a process keeps the database open. It cannot be long, since a process that has the database
	// open for writing shuts all others out. But opening it for each read would cost a hundred times what the read
	// does.
	lease = 100 * time.Millisecond
	// stalledAfter is how long a process may keep the database from another, before that one abandons the file. It is far more than
	// a lease, since the copy of a large home takes seconds.
	stalledAfter = 5 * time.Second
	// patience bounds the wait of a process that cannot abandon the file, and the wait for another's copy.
	patience     = 30 * time.Second
	maxMoves     = 10 // how often one transaction may move on to another generation
	maxReaders   = 8
	pollInterval = 2 * time.Millisecond
)

var errBusy = errors.New("another program keeps it open, and may have been suspended")

// A database is a bbolt file that processes take turns at.
type database struct {
	dir   string
	locks *locks

	// readers bounds the transactions that are open. With thousands, they spend their time queueing for bbolt's own locks.
	readers chan struct{}
	// changing is held to begin or end a lease. If all who found no lease queued for mu instead, each of them would
	// wait out a commit.
	changing sync.Mutex

	mu           sync.RWMutex // each transaction holds it for reading
	generation   generation   // of this lease, or of the last
	db           *bbolt.DB    // nil between leases
	err          error        // why this lease has no db, so that a thousand callers do not each wait to learn that
	writable     bool         // there has been a write, so every lease is for writing
	expiry       *time.Timer
	queueIsStuck bool // the last wait for the lock of the queue was in vain
	reloaded     bool // the file has been read afresh from the disk, as it must be before the first write
}

// transact runs do in a transaction. A read of a database that does not exist does nothing.
func (d *database) transact(write bool, do func(*bbolt.Tx) error) (err error) {
	if !write {
		d.readers <- struct{}{}
		defer func() { <-d.readers }()
	}
	for range maxMoves {
		if !d.enter(write) {
			return nil
		}
		at := d.generation
		err = d.attempt(write, do)
		d.mu.RUnlock()
		if err == nil {
			return nil
		} else if err != errAbandoned {
			if _, ofSystem := errors.AsType[syscall.Errno](err); ofSystem && write {
				d.release()
				_ = at.reload() // The write's own error says more.
			}
			if errors.Is(err, fs.ErrNotExist) { // It must not pass for the absence of a name's file.
				err = errors.New(err.Error())
			}
			return fmt.Errorf("%s: %w", at.path(), err)
		}
		d.release()
	}
	return fmt.Errorf("%s: %w", d.dir, err)
}

// attempt is transact within one lease. After errAbandoned a read has not begun, and a write has to be made again.
func (d *database) attempt(write bool, do func(*bbolt.Tx) error) error {
	if err := cmp.Or(d.generation.check(), d.err); err != nil {
		return err
	} else if !write {
		return guard(func() error { return d.db.View(do) })
	}
	return cmp.Or(guard(func() error { return d.db.Update(do) }), d.generation.check())
}

// enter joins a lease, or begins one, and leaves mu locked for reading. It returns false if there is no database to read.
func (d *database) enter(write bool) bool {
	if d.join(write) {
		return true
	}
	first := generation{dir: d.dir}
	if _, err := os.Stat(first.path()); !write && errors.Is(err, fs.ErrNotExist) && first.check() == nil {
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

// These locks belong to no name: one for the queue of processes, and one for making a copy.
const queueLock, copyLock = "", "/"

func (d *database) open() error {
	// A process holds the queue's lock while it waits for the database, so a busy one cannot take one lease after
	// another. This is only for fairness. A reader of a directory that cannot be written goes without, and so does
	// everybody while the lock's holder is suspended.
	wait := 10 * lease
	if d.queueIsStuck {
		wait = 0
	}
	leave, isHeld := d.locks.await(queueLock, wait)
	defer leave()
	d.queueIsStuck = !isHeld
	for range patience / stalledAfter {
		d.generation = generation{d.dir, d.generation.number}.current()
		if err := d.create(); err != nil {
			return err
		}
		if d.writable && !d.reloaded { // A process whose sync failed may have been killed before it could do this.
			if err := d.generation.reload(); err != nil && d.generation.check() == nil {
				return err
			}
			d.reloaded = true
		}
		if err := d.lock(); err != errBusy {
			return err
		}
		if d.generation.fitsTwice() {
			_ = d.generation.abandon() // Whoever cannot write here goes on waiting.
		}
	}
	return errBusy
}

// create makes the generation's file if that is missing.
func (d *database) create() error {
	if _, err := os.Lstat(d.generation.path()); !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if d.generation.number == 0 {
		return allowExisting(files.CreateFrom(d.generation.path(), initialize, 0o600))
	}
	leave, _ := d.locks.await(copyLock, patience) // Otherwise each process that has waited would make a copy.
	defer leave()
	return d.generation.inherit()
}

// lock opens the generation's file, or returns errBusy if another process has it for all of stalledAfter.
func (d *database) lock() (err error) {
	options := &bbolt.Options{ReadOnly: !d.writable, Timeout: time.Nanosecond, FreelistType: bbolt.FreelistMapType, NoStatistics: true, OpenFile: openExisting}
	options.InitialMmapSize = leastMapping
	// The wait is measured in tries, not in time. Otherwise a process that had itself been suspended here would wrongly
	// find the next holder stalled.
	for range stalledAfter / pollInterval {
		if d.db, err = bbolt.Open(d.generation.path(), 0, options); err == nil {
			return d.db.View(func(tx *bbolt.Tx) error {
				d.db.AllocSize = int(min(tx.Size(), int64(d.db.AllocSize))) // With a large mapping, even a small file would grow by 16 MiB.
				return checkFormat(tx)
			})
		} else if !errors.Is(err, bbolterrors.ErrTimeout) {
			return err
		} else if err := d.generation.check(); err != nil {
			return err
		}
		time.Sleep(pollInterval)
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
