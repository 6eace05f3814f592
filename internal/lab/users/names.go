package users

import (
	"bytes"
	"crypto/rand"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/ark-registry/ark/internal/lab/history"
	"github.com/ark-registry/ark/record"
)

// SecretName returns a name that the liars cannot guess. The caller must claim it before doing anything else with it.
func SecretName() string { return history.SecretPrefix + strings.ToLower(rand.Text()) + record.Suffix }

// Names lists the names that a load has used, for the audit at its end, with the newest record that it has seen of each. The zero value
// is empty. It is safe for concurrent use.
type Names struct {
	mu     sync.Mutex
	listed map[string]*entry
	hot    map[int]string
	warm   []string
}

type entry struct {
	newest *record.Record // nil until the name is known to be claimed
	apart  bool           // only one episode writes to it
}

// list returns a name's entry, which it makes if need be.
func (n *Names) list(name string) *entry {
	if n.listed == nil {
		n.listed, n.hot = map[string]*entry{}, map[int]string{}
	}
	if n.listed[name] == nil {
		n.listed[name] = new(entry)
	}
	return n.listed[name]
}

// Use lists a name as one that is not known to be claimed, and returns it.
func (n *Names) Use(name string) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.list(name).newest = nil
	return name
}

// All returns the names in order.
func (n *Names) All() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Sorted(maps.Keys(n.listed))
}

// IsClaimed reports whether any record of a name has been learnt.
func (n *Names) IsClaimed(name string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.listed[name] != nil && n.listed[name].newest != nil
}

// Learn takes a certified record, if its name is listed.
func (n *Names) Learn(r *record.Record) {
	r, _ = record.Parse(bytes.Clone(r.Bytes())) // so as not to keep the whole answer alive
	n.mu.Lock()
	defer n.mu.Unlock()
	e := n.listed[r.Name]
	if e == nil {
		return
	}
	if e.newest == nil && !e.apart {
		n.warm = append(n.warm, r.Name)
	}
	if e.newest == nil || e.newest.Version < r.Version {
		e.newest = r
	}
}

// KeepApart lists a name, and keeps it from becoming hot or warm.
func (n *Names) KeepApart(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.list(name).apart = true
}

// Abandon forgets the record of a name that is listed, and keeps it apart. After a rescue, that record may be one that was given up.
func (n *Names) Abandon(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if e := n.listed[name]; e != nil {
		*e = entry{apart: true}
	}
}

// Hot returns one of the names that everyone is busy with, by its number, and the newest record. If that record is not usable, the name
// makes way for one that fresh returns.
func (n *Names) Hot(number int, usable func(*record.Record) bool, fresh func() string) (string, *record.Record) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if e := n.listed[n.hot[number]]; e != nil && !e.apart && (e.newest == nil || usable(e.newest)) {
		return n.hot[number], e.newest
	}
	name := fresh()
	n.list(name)
	n.hot[number] = name
	return name, nil
}

// Warm returns the newest record of a name that was claimed earlier in the run, as intN chooses. It is nil if there is none.
func (n *Names) Warm(intN func(int) int) *record.Record {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.warm) == 0 {
		return nil
	}
	return n.listed[n.warm[intN(len(n.warm))]].newest
}
