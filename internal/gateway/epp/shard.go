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
	private  chan *privateLookup
	lastPass atomic.Pointer[pass]
}

// A pass is a try to read a shard's feed to its end. One that has failed counts only if this run of the gateway had read all of the feed before.
type pass struct {
	began  time.Time
	failed bool
}

func newShards(count int) (shards []*shard) {
	for number := range count {
		shards = append(shards, &shard{number: number, private: make(chan *privateLookup)})
		shards[number].lastPass.Store(new(pass))
	}
	return shards
}

func (s *Server) shardOf(name string) *shard {
	return s.shards[record.HashName(name).Shard(len(s.shards))]
}

// in returns the shard's part of a table.
func (sh *shard) in(table key) key { return table.of(strconv.Itoa(sh.number)) }
