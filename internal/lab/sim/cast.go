package sim

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A cast is the keys of a registry of one size and one set of rules. Runs share it, since making keys costs as much as signing.
type cast struct {
	genesis       *roster.Genesis
	keys, offline []record.PrivateKey // by seat, and then the newcomers'
	owners        []record.PrivateKey
}

// maxChanges is how many changes of roster a run may have.
const maxChanges = 5

// roomy returns rules whose budgets no run meets, and under which a claim waits so long for its notice.
func roomy(notice time.Duration) roster.Rules {
	rules := roster.DefaultRules()
	rules.NoticeMS = int(notice / ms)
	return rules
}

// tight returns the smallest budgets that there are. A few bulky records spend them, and fill a seat's window.
func tight(notice time.Duration) roster.Rules {
	return roster.Rules{NoticeMS: int(notice / ms), ClaimBytes: 10_000, UpdateBytes: 10_000, BurstSeconds: 1}
}

var casts sync.Map

func castOf(size roster.Size, rules roster.Rules) *cast {
	key := [2]any{size, rules}
	if c, ok := casts.Load(key); ok {
		return c.(*cast)
	}
	c := new(cast)
	for i := range 4 {
		c.owners = append(c.owners, record.KeyFromSeed([32]byte{0, byte(i)}))
	}
	var operators []roster.Operator
	for i := range int(size) + maxChanges {
		c.keys = append(c.keys, record.KeyFromSeed([32]byte{1, byte(i)}))
		c.offline = append(c.offline, record.KeyFromSeed([32]byte{2, byte(i)}))
		operators = append(operators, c.operator(i))
	}
	c.genesis = &roster.Genesis{Roster: must(roster.NewWithRules("simulated", rules, operators[:size]))}
	casts.Store(key, c)
	return c
}

func (c *cast) operator(i int) roster.Operator {
	return roster.Operator{Name: fmt.Sprint(i), Key: c.keys[i].Public(), OfflineKey: c.offline[i].Public(), Addrs: []string{""}}
}

// private returns the key of the operator that has this public one.
func (c *cast) private(key record.PublicKey) record.PrivateKey {
	return c.keys[slices.IndexFunc(c.keys, func(k record.PrivateKey) bool { return k.Public() == key })]
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
