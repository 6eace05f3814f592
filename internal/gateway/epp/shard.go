package epp

import (
	"strconv"

	"golang.org/x/sync/semaphore"

	"github.com/ark-registry/ark/record"
)

// A shard holds the gateway's work for one shard of the registry. The shards are kept apart, so that one which is down
// delays no name in another.
type shard struct {
	number    int
	private   chan *privateLookup
	following *semaphore.Weighted // is held by whoever moves the cursor of its feed
}

func newShards(count int) (shards []*shard) {
	for number := range count {
		shards = append(shards, &shard{number: number, private: make(chan *privateLookup), following: semaphore.NewWeighted(1)})
	}
	return shards
}

func (s *Server) shardOf(name string) *shard {
	return s.shards[record.HashName(name).Shard(len(s.shards))]
}

// in returns the shard's part of a table.
func (sh *shard) in(table key) key { return table.of(strconv.Itoa(sh.number)) }
