package epp

import (
	"strconv"
	"sync/atomic"

	"github.com/ark-registry/ark/record"
)

// A shard is the gateway's work for one shard of the registry. Each has its own, so that one which is down delays no name in another.
type shard struct {
	number  int
	private chan *privateLookup
	// awaited takes a channel, which is closed once the feed has been read as far as it went at that time.
	awaited chan chan struct{}
	// isDown is set while the feed cannot be read, if this run of the gateway had read all of it before.
	isDown atomic.Bool
}

func newShards(count int) (shards []*shard) {
	for number := range count {
		shards = append(shards, &shard{number: number, private: make(chan *privateLookup), awaited: make(chan chan struct{})})
	}
	return shards
}

func (s *Server) shardOf(name string) *shard {
	return s.shards[record.HashName(name).Shard(len(s.shards))]
}

// in returns the shard's part of a table.
func (sh *shard) in(table key) key { return table.of(strconv.Itoa(sh.number)) }
