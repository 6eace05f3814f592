package epp

import (
	"strconv"

	"github.com/ark-registry/ark/record"
)

// A shard is the gateway's work for one shard of the registry. Each has its own, so that one which is down delays no name in another.
type shard struct {
	number  int
	private chan *privateLookup
	// awaited takes a channel, which gets the outcome of the next try to read the feed to its end. A failure is sent only if this run of
	// the gateway had read all of the feed before.
	awaited chan chan error
}

func newShards(count int) (shards []*shard) {
	for number := range count {
		shards = append(shards, &shard{number: number, private: make(chan *privateLookup), awaited: make(chan chan error)})
	}
	return shards
}

func (s *Server) shardOf(name string) *shard {
	return s.shards[record.HashName(name).Shard(len(s.shards))]
}

// in returns the shard's part of a table.
func (sh *shard) in(table key) key { return table.of(strconv.Itoa(sh.number)) }
