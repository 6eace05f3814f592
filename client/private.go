package client

import (
	"context"
	"crypto/rand"
	"math/bits"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// crowdBits sets how many made-up hashes WasClaimed asks for at once: 1,024. Each bit more tells the servers one bit less, and doubles
// the answer, which is about 20 hashes for each in a shard of a million names.
const crowdBits = 10

// WasClaimed reports whether a name had ever been claimed at a recent checkpoint, and does not tell any server which name that is.
// Lookup sends the name's hash, from which a server can guess the name, and claim it first if it is free. So ask this of a name that
// you mean to claim, and look it up only if the result is true.
//
// The answer is authentic, but not proven fresh: a checkpoint is normally a second old, and a lying server can show one that is older.
// Servers learn the name's shard and a few bits of its hash, which leave it among 128 to 256 of the shard's names, and as large a share
// of all other words. They learn ten bits more if several names in the registry have hashes very near to its own.
func (c *Client) WasClaimed(ctx context.Context, name string) (bool, error) {
	name, err := record.Readable(name)
	if err != nil {
		return false, &RefusedError{Reason: err}
	}
	claimed, _, err := c.wasClaimed(ctx, record.HashName(name))
	return claimed, err
}

// checkpointPoll is how often ClaimedByNow asks whether there is a new checkpoint.
const checkpointPoll = 200 * time.Millisecond

// ClaimedByNow is WasClaimed, but does not miss a claim that was saved just before the call. It says false only of a checkpoint that has
// appeared since the call began, and whose agreed time is not before that moment. An idle registry takes some seconds to make one.
//
// That is as good as this machine's clock, and so is less than a Lookup's proof. It is enough to decide that there is nothing to write to.
func (c *Client) ClaimedByNow(ctx context.Context, name string) (bool, error) {
	name, err := record.Readable(name)
	if err != nil {
		return false, &RefusedError{Reason: err}
	}
	hash, began := record.HashName(name), uint64(time.Now().UnixMilli())
	sh := c.shardOf(hash)
	claimed, first, err := c.wasClaimed(ctx, hash)
	for checked := first; err == nil && !claimed && (checked.Number <= first.Number || checked.Time < began); {
		if err := c.sleep(ctx, checkpointPoll); err != nil {
			return false, unavailable(err)
		}
		var results []*Result
		if results, err = sh.lookupHashes(ctx, sh.crowd(hash, 0, 0)); err == nil && results[0].answer.Checkpoint.Number > checked.Number {
			claimed, checked, err = c.wasClaimed(ctx, hash)
		}
	}
	return claimed, err
}

// wasClaimed also returns the checkpoint that shows a name to be absent.
func (c *Client) wasClaimed(ctx context.Context, hash record.NameHash) (bool, *cert.CertifiedCheckpoint, error) {
	sh := c.shardOf(hash)
	// A path in the tree of names ends where fewer than two names are left. Up to there it is also the path of every hash that begins in
	// the same way, so the path of a made-up hash can prove that the name is absent. The first answer only shows how deep the tree is.
	results, err := sh.lookupHashes(ctx, sh.crowd(hash, 0, 0))
	if err != nil {
		return false, nil, err
	}
	for depth := bits.Len64(results[0].answer.Checkpoint.Names) + 2; depth <= 8*len(hash)/2; depth += crowdBits {
		if results, err = sh.lookupHashes(ctx, sh.crowd(hash, max(0, depth-crowdBits), depth)); err != nil {
			return false, nil, err
		}
		for _, r := range results {
			if leaf, err := r.item.Path.Check(r.answer.Checkpoint.Root, hash); err == nil {
				return leaf.Slot.Version > 0, r.answer.Checkpoint, nil
			}
		}
	}
	return true, nil, nil // Nobody can find another name that shares half of a hash.
}

// crowd makes up hashes in this shard. They all have the first bits of hash, as many as are told, and from there to depth they
// go on in every possible way.
func (sh *shard) crowd(hash record.NameHash, told, depth int) []record.NameHash {
	crowd := make([]record.NameHash, 1<<(depth-told))
	for i := range crowd {
		made := &crowd[i]
		for rand.Read(made[:]); made.Shard(len(sh.shards)) != sh.number; {
			rand.Read(made[:])
		}
		for bit := range depth {
			mask, set := byte(0x80)>>(bit%8), i>>(depth-1-bit)&1 == 1
			if bit < told {
				set = hash[bit/8]&mask != 0
			}
			if made[bit/8] &^= mask; set {
				made[bit/8] |= mask
			}
		}
	}
	return crowd
}

// lookupHashes waits for all the answers alike. A server could otherwise tell, by holding some back, which one is wanted.
func (sh *shard) lookupHashes(ctx context.Context, hashes []record.NameHash) ([]*Result, error) {
	results, ended := make([]*Result, len(hashes)), make(chan error, len(hashes))
	deadline, _ := ctx.Deadline()
	for i, hash := range hashes {
		sh.reads.begin(&lookup{hash: hash, deadline: deadline, done: func(result *Result, err error) {
			results[i] = result
			ended <- err
		}})
	}
	for range hashes {
		select {
		case err := <-ended:
			if err != nil {
				return nil, err
			}
		case <-ctx.Done():
			return nil, unavailable(ctx.Err())
		}
	}
	return results, nil
}
