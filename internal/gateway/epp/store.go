package epp

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// A key is the name of a table and some words, each of which ends in a zero byte, which XML cannot carry. Values are JSON.
type key string

func (k key) of(words ...string) key { return k + key(strings.Join(words, "\x00")) + "\x00" }

// The tables, with the words of their keys and the types of their values.
const (
	domains       key = "domain\x00"         // name: domain
	hosts         key = "host\x00"           // the host's domain, name: host, unless it lies in a domain of the gateway's, which then holds it
	contacts      key = "contact\x00"        // id: contact
	hostUses      key = "host-use\x00"       // the host's domain, the host, a domain that it serves: since when
	contactUses   key = "contact-use\x00"    // id, a domain that names it: since when
	planUses      key = "plan-use\x00"       // a plan, the domain that includes it: since when
	sightings     key = "sighting\x00"       // the host's domain, the host, a name of the registrar's that the feed has shown it to serve: in which version
	transfers     key = "transfer\x00"       // name: its last transfer
	departures    key = "departure\x00"      // name: departure
	deletions     key = "deletion\x00"       // name: the transaction that last deleted it
	writes        key = "write\x00"          // name: its unfinished write
	receipts      key = "receipt\x00"        // the key of an object: receipt
	messages      key = "message\x00"        // number: message
	cursors       key = "cursor\x00"         // shard: how far its feed of changes has been read
	unread        key = "unread\x00"         // shard, a domain that has to be read again: a random word, which differs each time it is marked
	commentsMoved key = "comments-moved\x00" // shard: true, once its domains have been marked to get memos
	runs          key = "run\x00"            // a run of the gateway: how many transactions it has committed

	lastRunKey key = "last-run"
	labelKey   key = "label"
	queueKey   key = "queue"
)

// A store is the gateway's database. Transactions run one at a time and do not wait for the disk, and sync then flushes
// them all at once. A crash loses only the last transactions, and no reply or write leaves the process before those
// that it depends on have been synced.
type store struct {
	db, copy          *pebble.DB // see copy.go
	run               run
	notice            string // of a database that the start has replaced, or ""
	mu                sync.Mutex
	committed, synced atomic.Uint64 // counts of transactions
	onFailure         func(error)   // may be nil
}

// do runs a transaction. It takes effect unless work returns an error, or the store fails during it. Such a failure
// matches errNoReply, so the gateway hangs up. A refusal could be untrue, since the failure may have hidden the receipt
// of a command that is being repeated.
func (s *store) do(work func(*tx) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := &tx{batch: s.db.NewIndexedBatch()}
	defer t.batch.Close()
	if err := work(t); t.err != nil {
		if s.onFailure != nil {
			s.onFailure(t.err)
		}
		return fmt.Errorf("%w: the store has failed: %w", errNoReply, t.err)
	} else if err != nil || t.batch.Empty() {
		return err
	}
	defer s.committed.Add(1)
	return s.commit(t)
}

// sync makes every transaction that has ended outlast a power cut.
func (s *store) sync() error {
	committed := s.committed.Load()
	if s.synced.Load() >= committed {
		return nil
	}
	if err := s.syncBoth(); err != nil {
		return err
	}
	s.synced.Store(committed) // A race may store a count that is too low, which costs only one more flush.
	return nil
}

// A tx is a transaction. After a failure of the store its reads find nothing, and store.do returns that failure in place of any other.
type tx struct {
	batch *pebble.Batch
	err   error
}

func (t *tx) note(err error) { t.err = cmp.Or(t.err, err) }

// get returns nil if the key is not there.
func get[T any](t *tx, k key) *T {
	text, closer, err := t.batch.Get([]byte(k))
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			t.note(err)
		}
		return nil
	}
	defer closer.Close()
	value := new(T)
	t.note(json.Unmarshal(text, value))
	return value
}

// has reports whether a key is there.
func (t *tx) has(k key) bool { return get[json.RawMessage](t, k) != nil }

// consult runs a transaction that only reads.
func consult[T any](s *store, read func(*tx) T) (value T, err error) {
	err = s.do(func(t *tx) error { value = read(t); return nil })
	return value, err
}

// fetch is get in a transaction of its own.
func fetch[T any](s *store, k key) (*T, error) {
	return consult(s, func(t *tx) *T { return get[T](t, k) })
}

func (t *tx) put(k key, value any) {
	text, err := json.Marshal(value)
	t.note(cmp.Or(err, t.batch.Set([]byte(k), text, nil)))
}

func (t *tx) remove(k key) { t.note(t.batch.Delete([]byte(k), nil)) }

// some returns, in order, the first keys that begin with a prefix and come after another key, which may be empty.
func (t *tx) some(prefix, after key, most int) (keys []key) {
	it, err := t.batch.NewIter(&pebble.IterOptions{LowerBound: []byte(max(prefix, after+"\x00")), UpperBound: []byte(prefix + "\xff")})
	if t.note(err); err != nil {
		return nil
	}
	for it.First(); it.Valid() && len(keys) < most; it.Next() {
		keys = append(keys, key(it.Key()))
	}
	t.note(it.Close())
	return keys
}

func (t *tx) under(prefix key) []key { return t.some(prefix, "", math.MaxInt) }

func getAll[T any](t *tx, keys []key) []*T { return each(keys, func(k key) *T { return get[T](t, k) }) }

// words returns the words of a key, after the name of its table.
func (k key) words() []string {
	return strings.Split(strings.TrimSuffix(string(k), "\x00"), "\x00")[1:]
}

func (k key) lastWord() string {
	words := k.words()
	return words[len(words)-1]
}

// sameJSON reports whether two values would be stored alike.
func sameJSON[T any](a, b T) bool {
	first, _ := json.Marshal(a)
	second, _ := json.Marshal(b)
	return bytes.Equal(first, second)
}
