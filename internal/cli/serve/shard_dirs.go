package serve

import "github.com/ark-registry/ark/internal/store/disk"

// shardDirs are the directories in which a server keeps its copy of each shard. They are locked while they are open.
type shardDirs []*disk.Dir

func openShardDirs(data string, shards int) (dirs shardDirs, _ error) {
	for shard := range shards {
		dir, err := disk.OpenDir(ShardDir(data, shard))
		if err != nil {
			dirs.close()
			return nil, err
		}
		dirs = append(dirs, dir)
	}
	return dirs, nil
}

func (dirs shardDirs) of(shard int) disk.FS { return dirs[shard] }

func (dirs shardDirs) close() {
	for _, dir := range dirs {
		dir.Close()
	}
}
