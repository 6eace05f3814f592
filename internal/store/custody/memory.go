package custody

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// The guard can show that a directory is old, but never that it is not, since one snapshot may have taken both back. A note in the
// machine's memory can: no snapshot of a disk holds it, and it is gone once the machine has booted. So a process that has merely been
// killed finds its log intact, and one on a machine that may have been restored does not.
//
// The notes lie in a tmpfs that all users share, because root prepares a directory that another user then runs. So each command makes a
// note of its own, under a name that nobody can take first, and reads only those of root, of its own user, of the data's owner, and of
// a user who has had the operator's key.

// MemoryVariable names a tmpfs to use in place of /dev/shm. Every command of one operator must see the same.
const MemoryVariable = "ARK_RUNTIME_DIR"

func memoryDir() string { return cmp.Or(os.Getenv(MemoryVariable), "/dev/shm") }

// Boot returns a name for the machine's memory that holds the notes, which changes at each boot. An operator recognises
// its own requests to rejoin by it. Containers share their host's boot and not their notes, so the name also covers the
// notes' directory. Where no notes are kept, each call gives a new name.
func (p Paths) Boot() (name record.Digest) {
	dir := filepath.Dir(p.Memory)
	if !inMemory(dir) || bootID() == (record.Digest{}) {
		rand.Read(name[:])
		return name
	}
	return record.Sum(fmt.Append(nil, bootID(), fileID(dir)))
}

var memoFormat = disk.Format{Kind: "memo", Version: 1}

// A Trust says what evidence there is that a log is the key's newest. That it is the one which the last run left is not
// enough, since that run may have begun on an old one.
type Trust uint64

const (
	// Doubted means that there is no such evidence.
	Doubted Trust = iota
	// Declared means that a person began this log, or gave it to a new key, and so asserted that the key has signed
	// nothing that the log lacks. A person can easily assert that twice by mistake, so it holds only until the key's
	// peers are seen to have begun without it.
	Declared
	// Intact means that the log is the last that the key wrote here, and that a run on it was proven or vouched for.
	Intact
)

// A Grant is a node.Grant.
type Grant struct {
	Roster  record.Digest
	Nonce   [16]byte
	Pending bool
}

// A memo is the note in memory. It has a fixed size, so that one write replaces it and no kill can leave half of it.
type memo struct {
	boot record.Digest // keeps a note that somebody has saved from counting after a reboot
	progress
	// earlierRun is the same as run, except while the stamp is being replaced, when a kill may leave the old run in it or the new.
	earlierRun uint64
	trust      Trust
	grant      Grant
	granted    uint64 // 0 if there is no grant, the constant pending for a request that has none yet, and otherwise any other number
	hasRun     bool   // some log of the key's has been Intact in this boot
	halted     bool   // the key has halted on a directory that may only have stood in for its own
}

const held, pending = 1, 2

func (m *memo) Code(c *codec.Codec) {
	m.boot.Code(c)
	m.progress.Code(c)
	codeFixed(c, &m.earlierRun, (*uint64)(&m.trust), &m.granted)
	m.grant.Roster.Code(c)
	c.Fixed(m.grant.Nonce[:])
	if c.Reading() && !c.More() { // An earlier release's note ends here.
		m.hasRun = m.trust == Intact
		return
	}
	c.Bool(&m.hasRun)
	c.Bool(&m.halted)
}

// describes reports whether the note in memory matches the directory as it is now. The log may be longer by one frame
// that was written just before a kill. That is harmless: nothing in a frame is sent until the note has been written.
func (m memo) describes(r *records) bool {
	ofThisRun := !r.unstamped() && (r.stamp.run == m.run || r.stamp.run == m.earlierRun)
	return ofThisRun && !r.stampDamaged && m.segment+m.size > 0 && r.reaches(m.position) && !differ(m.born, r.segments[m.segment].born)
}

// accuses reports whether a note shows that the directory has been put back. A note that is only Declared never does,
// since a key may be prepared in several places.
func (m memo) accuses(r *records) bool {
	if m.trust == Declared || r.stampDamaged {
		return false
	}
	return r.isOlderThan(m.earlierRun) || r.stamp.run == m.run && !r.reaches(m.position)
}

// A memoFile is where a note lies.
type memoFile struct {
	path, key string
	serial    uint64 // is higher for each later note of the key
}

func keyInName(key record.PublicKey) string { return fmt.Sprintf("%.16x", key[:]) }

// For returns the paths for a command that has the operator's key. Its notes then count for every other such command,
// whichever user runs that and owns the data. Root would otherwise miss the operator's note once a disk has been
// replaced, since the new directory is root's.
func (p Paths) For(key record.PrivateKey) Paths {
	seed := key.Seed()
	p.secret = record.Sum(append([]byte("ark/note-in-memory\x00"), seed[:]...))
	return p
}

// seal returns the suffix of the file names of one user's notes, which shows that the user had the key. Only a holder
// of the key can work it out, and no other user gains by copying it.
func (p Paths) seal(user int) string {
	mac := hmac.New(sha256.New, p.secret[:])
	fmt.Fprint(mac, user)
	return fmt.Sprintf("-%.16x", mac.Sum(nil))
}

// memoFiles lists the notes of every key that has run this shard here, newest first.
func (p Paths) memoFiles() (files []memoFile) {
	if p.Memory == "" || !inMemory(filepath.Dir(p.Memory)) {
		return nil
	}
	entries, _ := os.ReadDir(filepath.Dir(p.Memory)) // Without notes an operator is only more careful.
	for _, entry := range entries {
		f := memoFile{path: filepath.Join(filepath.Dir(p.Memory), entry.Name())}
		_, err := fmt.Sscanf(entry.Name(), filepath.Base(p.Memory)+"-%32s-%d-", &f.key, &f.serial)
		if err == nil && p.isOurs(entry) {
			files = append(files, f)
		}
	}
	slices.SortFunc(files, func(a, b memoFile) int { return cmp.Compare(b.serial, a.serial) })
	return files
}

// read returns a blank note for one that is damaged, of another release, or of another boot.
func (f memoFile) read() (m memo) {
	file, err := os.Open(f.path)
	if err != nil {
		return memo{}
	}
	defer file.Close()
	const tooLong = 4096
	contents, err := io.ReadAll(io.LimitReader(file, tooLong))
	if err != nil || memoFormat.Decode(contents, &m) != nil || m.boot != bootID() {
		return memo{}
	}
	return m
}

// readMemos returns the newest note of each key, by keyInName.
func (p Paths) readMemos() map[string]memo {
	memos := map[string]memo{}
	for _, f := range p.memoFiles() {
		if _, seen := memos[f.key]; !seen {
			memos[f.key] = f.read()
		}
	}
	return memos
}

// chooseMemo returns a key's note. A key that has never run here may be taking over the directory of the key before it.
func (r *records) chooseMemo(key record.PublicKey, memos map[string]memo) memo {
	if own, found := memos[keyInName(key)]; found || r.keys.find(key).ranUnder > 0 {
		return own
	}
	for _, m := range memos {
		if m.trust == Intact && m.describes(r) {
			return memo{progress: m.progress, earlierRun: m.earlierRun, trust: Declared}
		}
	}
	return memo{}
}

// forgetMemos removes a key's notes but one, as far as this user may. A note that stays counts for nothing beside a newer one.
func (p Paths) forgetMemos(key record.PublicKey, but string) {
	for _, f := range p.memoFiles() {
		if f.key == keyInName(key) && f.path != but {
			os.Remove(f.path)
		}
	}
}

// checkAlone returns disk.ErrInUse if any process has a note of the key's open, other than the one named. The rollback
// guard's lock would not show a process that uses another guard.
func (p Paths) checkAlone(key record.PublicKey, but string) error {
	for _, f := range p.memoFiles() {
		if f.key == keyInName(key) && f.path != but && isHeld(f.path) {
			return fmt.Errorf("%s is %w", f.path, disk.ErrInUse)
		}
	}
	return nil
}

// createMemo puts the note in a new file, which takes the place of all before it. The caller holds memoLock, or is alone.
func (d *Dir) createMemo() error {
	p := d.records.Paths
	dir := filepath.Dir(p.Memory)
	if p.Memory == "" || !inMemory(dir) || bootID() == (record.Digest{}) {
		return fmt.Errorf("%s is not a tmpfs of Linux", dir)
	}
	var serial uint64
	if files := p.memoFiles(); len(files) > 0 {
		serial = files[0].serial + 1
	}
	// The note gets its name only once it is whole, or a kill just now would cost the operator the one before.
	file, err := os.CreateTemp(dir, ".ark-")
	if err != nil {
		return err
	}
	hold(file)
	path := fmt.Sprintf("%s-%s-%d-%s%s", p.Memory, keyInName(d.key), serial, rand.Text(), p.seal(os.Geteuid()))
	if err = errors.Join(d.writeMemo(file), file.Chmod(0o644)); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	if err := p.checkAlone(d.key, path); err != nil { // Of two that start together, at least one sees the other here.
		return errors.Join(err, file.Close(), os.Remove(path))
	}
	p.forgetMemos(d.key, path)
	d.memoFile, d.memoPath = file, path
	return nil
}

// keepMemo makes the note again if its file has been deleted, as systemd does to a user's files in /dev/shm at a
// logout. Otherwise the next start would be treated like one after a reboot. If keepMemo fails, the next call tries
// again.
func (d *Dir) keepMemo() {
	d.memoLock.Lock()
	defer d.memoLock.Unlock()
	deleted := d.memoFile
	if _, err := os.Lstat(d.memoPath); deleted != nil && errors.Is(err, os.ErrNotExist) && d.createMemo() == nil {
		deleted.Close()
	}
}

func (d *Dir) writeMemo(file *os.File) error {
	d.hasRun = d.hasRun || d.memo.trust == Intact
	m := d.memo
	m.boot, m.hasRun = bootID(), d.hasRun || d.records.memo.hasRun
	contents, err := memoFormat.Encode(&m)
	if err == nil {
		_, err = file.WriteAt(contents, 0)
	}
	return err
}

// beginMemo updates the note in memory for a new run. It must come before the directory is stamped.
func (d *Dir) beginMemo(next progress) error {
	return d.storeMemo(func(m *memo) { m.progress, m.earlierRun, m.halted = next, d.records.stamp.run, false })
}

// storeMemo is changeMemo for a command that may have no note of its own yet. If there is no room for one, the operator does without.
func (d *Dir) storeMemo(change func(*memo)) error {
	if d.memoFile == nil {
		if d.NoMemory = d.createMemo(); errors.Is(d.NoMemory, disk.ErrInUse) {
			return d.NoMemory
		} else if d.NoMemory != nil {
			d.records.forgetMemos(d.key, "")
		}
	}
	return d.changeMemo(change)
}

// changeMemo rewrites the note in memory. It fails only if that leaves a note which claims more than is true, so the
// operator must then stop.
func (d *Dir) changeMemo(change func(*memo)) error {
	d.memoLock.Lock()
	defer d.memoLock.Unlock()
	if change(&d.memo); d.memoFile == nil {
		return nil
	}
	return d.writeMemo(d.memoFile)
}

func (m *memo) doubt() { m.trust, m.granted = Doubted, 0 }

// Trust returns what speaks for the log at present. Any goroutine may call it.
func (d *Dir) Trust() Trust {
	d.memoLock.Lock()
	defer d.memoLock.Unlock()
	return d.memo.trust
}

// Grant returns the grant by which a run on this very log was last proven, or its pending request, or nil.
func (d *Dir) Grant() *Grant {
	d.memoLock.Lock()
	defer d.memoLock.Unlock()
	if d.memo.granted == 0 {
		return nil
	}
	return &Grant{d.memo.grant.Roster, d.memo.grant.Nonce, d.memo.granted == pending}
}

// NoteProven notes that the operator is proven by a grant, or with nil that it has ceased to be. Its log still counts
// as the last that it wrote.
//
// Ceasing to be proven also ends an administrator's vouch. That said that the key had run nowhere else, which may no
// longer be so, and the operator could otherwise vote in a spare's life on an old word.
func (d *Dir) NoteProven(grant *Grant) error {
	return d.changeMemo(func(m *memo) {
		switch {
		case grant == nil && m.granted == held:
			m.granted = 0
			d.vouched.Store(false)
		case grant == nil:
			m.granted = 0
		case grant.Pending:
			m.grant, m.granted = *grant, pending
		default:
			m.trust, m.grant, m.granted = Intact, *grant, held
		}
	})
}

// Declare notes that the caller has just begun the log, for a key's first start or for a rescue. It must follow Prepare or Begin.
func (d *Dir) Declare() (err error) {
	r := d.records
	if r.segments, err = readSegments(r.Data); err != nil {
		return err
	}
	return d.changeMemo(func(m *memo) {
		*m = memo{progress: progress{r.stamp.run, r.end()}, earlierRun: r.stamp.run, trust: Declared}
	})
}
