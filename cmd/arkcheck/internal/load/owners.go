package load

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"github.com/ark-registry/ark/internal/lab/judge"
	"github.com/ark-registry/ark/record"
)

func (l *Load) intN(n int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.rng.IntN(n)
}

func (l *Load) unique() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.serial++
	return l.serial
}

func (l *Load) newName() string { return l.use(fmt.Sprintf("%s-%d.ark", l.prefix, l.unique())) }

// secretName returns a new name that the liars cannot guess. The caller must claim it before doing anything else with it.
func (l *Load) secretName() string {
	return l.use(judge.SecretPrefix + strings.ToLower(rand.Text()) + record.Suffix)
}

// use lists a name for the audit.
func (l *Load) use(name string) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.newest[name] = nil
	return name
}

// hotName returns one of the names that everyone is busy with, and its newest known record. A name that a liar has
// claimed makes way for a new one.
func (l *Load) hotName(i int) (string, *record.Record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r := l.newest[l.hot[i]]; l.hot[i] == "" || r != nil && !r.Owner.IsNobody() && !l.holds(r.Owner.Keys[0]) {
		l.serial++
		l.hot[i] = fmt.Sprintf("%s-hot-%d.ark", l.prefix, l.serial)
		l.newest[l.hot[i]] = nil
	}
	return l.hot[i], l.newest[l.hot[i]]
}

func (l *Load) holds(key record.PublicKey) bool {
	return slices.ContainsFunc(l.keys, func(k record.PrivateKey) bool { return k.Public() == key })
}

func (l *Load) learn(r *record.Record) {
	r, _ = record.Parse(bytes.Clone(r.Bytes())) // so as not to keep the whole answer alive
	l.mu.Lock()
	defer l.mu.Unlock()
	if known := l.newest[r.Name]; known == nil || known.Version < r.Version {
		l.newest[r.Name] = r
	}
}

// newOwner returns 1 of 1, 1 of 2 or 2 of 3 keys.
func (l *Load) newOwner() record.Owner {
	first, count := l.intN(len(l.keys)), 1+l.intN(3)
	owner := record.Owner{Threshold: (count + 1) / 2}
	for i := range count {
		owner.Keys = append(owner.Keys, l.keys[(first+i)%len(l.keys)].Public())
	}
	return owner
}

// change drafts a claim, an update or a transfer after prev, unlike any other.
func (l *Load) change(name string, prev *record.Record) record.Content {
	next := record.Content{Name: name, Version: 1}
	if prev != nil {
		next = prev.Next()
	}
	if next.Owner.IsNobody() || l.intN(3) == 0 {
		next.Owner = l.newOwner()
	}
	next.Data = fmt.Appendf(nil, "@ TXT \"%d\"\n", l.unique())
	return next
}

func (l *Load) sign(next record.Content, prev *record.Record) *record.Record {
	return l.drafted(must(next.Sign(l.id, prev, l.keys...)), prev)
}

// steal signs with a stranger's key in place of each of the owner's.
func (l *Load) steal(next record.Content, prev *record.Record) *record.Record {
	thief, shares := record.GenerateKey(), make([]record.Share, prev.Owner.Threshold)
	next.Owner = record.Sole(thief.Public())
	for i := range shares {
		shares[i] = record.Share{Key: i, Signature: thief.Sign(next.Message(l.id))}
	}
	return l.drafted(must(next.With(shares)), prev)
}

// drafted remembers whether r is an update, which the record alone does not show.
func (l *Load) drafted(r, prev *record.Record) *record.Record {
	l.mu.Lock()
	defer l.mu.Unlock()
	if prev != nil && !prev.Owner.IsNobody() {
		l.updates[r.Digest()] = prev
	}
	return r
}

// updated returns the record that r follows, or nil if r is not an update.
func (l *Load) updated(r *record.Record) *record.Record {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.updates[r.Digest()]
}

func must(r *record.Record, err error) *record.Record {
	if err != nil {
		panic(err)
	}
	return r
}
