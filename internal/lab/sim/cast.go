package sim

import (
	"fmt"
	"sync"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A cast is a registry's genesis, and all the keys of a run.
type cast struct {
	*keyring
	genesis *roster.Genesis
	id      record.Digest
	shards  int
}

// A keyring is shared by all runs, since making a key costs as much as signing.
type keyring struct {
	keys, offline []record.PrivateKey // by seat, and then the newcomers'
	sealing       []roster.SealingKey
	owners        []record.PrivateKey
	private       map[record.PublicKey]record.PrivateKey // of the operators
	member        map[record.PublicKey]int               // where each of those is in the lists
}

// maxChanges is how many changes of roster a storm may have. Each seat may have changed once before it.
const maxChanges = 4

var theKeyring = sync.OnceValue(func() *keyring {
	k := &keyring{private: map[record.PublicKey]record.PrivateKey{}, member: map[record.PublicKey]int{}}
	for i := range byte(3) {
		k.owners = append(k.owners, record.KeyFromSeed([32]byte{0, i}))
	}
	for i := range byte(2*roster.MaxSeats + maxChanges) {
		key := record.KeyFromSeed([32]byte{1, i})
		k.keys, k.sealing, k.private[key.Public()] = append(k.keys, key), append(k.sealing, roster.SealingKeyOf(key)), key
		k.offline, k.member[key.Public()] = append(k.offline, record.KeyFromSeed([32]byte{2, i})), int(i)
	}
	return k
})

func newCast(s setting) *cast {
	c := &cast{keyring: theKeyring(), shards: s.shards}
	var operators []roster.Operator
	for i := range int(s.size) {
		operators = append(operators, c.operator(i))
	}
	c.genesis = &roster.Genesis{Roster: must(roster.NewWithRules("simulated", s.rules, operators))}
	c.id = c.genesis.ID()
	return c
}

func (c *cast) operator(i int) roster.Operator {
	return roster.Operator{
		Name: fmt.Sprint(i), Key: c.keys[i].Public(), OfflineKey: c.offline[i].Public(), SealingKey: c.sealing[i],
		Addrs: make([]string, c.shards),
	}
}
