package epp

import (
	"strconv"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/record"
)

// A shard is the gateway's work for one shard of the registry. Each has its own, so that one which is down delays no name in another.
type shard struct {
	number   int
	probe    string // a name in the shard
	private  chan *privateLookup
	lastPass atomic.Pointer[pass]
}

// A pass is a try to read a shard's feed to its end. One that has failed counts only if this run of the gateway had read all of the feed before.
type pass struct {
	began      time.Time
	checkpoint uint64 // the newest that the shard had shown by then
	isDown     bool   // the shard has answered no lookup
	failed     bool
	next       atomic.Pointer[pass]
}

// addPass is for the shard's follower alone.
func (sh *shard) addPass(p *pass) {
	sh.lastPass.Load().next.Store(p)
	sh.lastPass.Store(p)
}

// lastPasses returns each shard's, from which all the later ones can be reached.
func (s *Server) lastPasses() []*pass {
	return each(s.shards, func(sh *shard) *pass { return sh.lastPass.Load() })
}

func newShards(count int) (shards []*shard) {
	for number := range count {
		shards = append(shards, &shard{number: number, probe: nameIn(number, count), private: make(chan *privateLookup)})
		shards[number].lastPass.Store(new(pass))
	}
	return shards
}

// nameIn returns some name that lies in a shard.
func nameIn(number, count int) string {
	for i := 0; ; i++ {
		if name := "probe" + strconv.Itoa(i) + record.Suffix; record.HashName(name).Shard(count) == number {
			return name
		}
	}
}

func (s *Server) shardOf(name string) *shard {
	return s.shards[record.HashName(name).Shard(len(s.shards))]
}

// in returns the shard's part of a table.
func (sh *shard) in(table key) key { return table.of(strconv.Itoa(sh.number)) }
