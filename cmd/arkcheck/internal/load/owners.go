package load

import (
	"fmt"

	"github.com/ark-registry/ark/internal/lab/users"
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

func (l *Load) newName() string { return l.names.Use(fmt.Sprintf("%s-%d.ark", l.prefix, l.unique())) }

// secretName returns a new name that the liars cannot guess. The caller must claim it before doing anything else with it.
func (l *Load) secretName() string {
	return l.names.Use(users.SecretName())
}

// hotName returns one of the names that all the owners compete for, and its newest known record. A name that a liar has
// claimed is replaced by a new one.
func (l *Load) hotName(i int) (string, *record.Record) {
	return l.names.Hot(i, l.owners.CanFollow, func() string { return fmt.Sprintf("%s-hot-%d.ark", l.prefix, l.unique()) })
}

// change drafts a claim, an update or a transfer after prev, unlike any other.
func (l *Load) change(name string, prev *record.Record) record.Content {
	next := record.After(name, prev, record.Format2)
	if prev == nil && l.intN(4) == 0 { // as in a draft that an earlier release has signed
		next = record.After(name, nil, record.Format1)
	}
	if next.Owner.IsNobody() || l.intN(3) == 0 {
		next.Owner = l.owners.Draw(3)
	}
	next.Data = fmt.Appendf(nil, "@ TXT \"%d\"\n", l.unique())
	return next
}

func (l *Load) sign(next record.Content, prev *record.Record) *record.Record {
	return l.drafted(must(next.Sign(l.id, prev, l.owners.Keys...)), prev)
}

// steal signs with a stranger's key in place of each of the owner's.
func (l *Load) steal(next record.Content, prev *record.Record) *record.Record {
	next, shares := l.owners.Steal(next, prev, record.GenerateKey())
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
