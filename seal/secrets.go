package seal

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/cloudflare/circl/dh/x25519"
)

// A secretCache remembers what an operator shares with the points that it has seen lately, because the key exchange costs
// many times more than the rest of unwrapping a share.
//
// Each point has one slot, and takes it from whatever was there. So there are no locks, and the cache never holds more than
// 4.5 MiB. The slot is chosen by a hash with a secret seed, so that nobody can aim at another claimant's.
type secretCache struct {
	private x25519.Key
	several Exchange // or nil
	seed    maphash.Seed
	slots   [1 << 16]atomic.Pointer[sharedSecret]
}

type sharedSecret struct {
	point, secret x25519.Key
}

func (c *secretCache) slot(point *x25519.Key) *atomic.Pointer[sharedSecret] {
	return &c.slots[maphash.Bytes(c.seed, point[:])%uint64(len(c.slots))]
}

// find gives each unwrapping the secret for its envelope's point, with one key exchange for each point that is new. That of a point of
// small order is zeros.
func (c *secretCache) find(all []unwrapping) {
	var fresh []*sharedSecret
	byPoint := map[x25519.Key]*sharedSecret{}
	for i := range all {
		point := all[i].envelope.point()
		known := c.slot(point).Load()
		if known == nil || known.point != *point {
			known = byPoint[*point]
		}
		if known == nil {
			known = &sharedSecret{point: *point}
			byPoint[*point], fresh = known, append(fresh, known)
		}
		all[i].secret = &known.secret
	}
	c.exchange(fresh)
	for _, s := range fresh {
		c.slot(&s.point).Store(s)
	}
}

func (c *secretCache) exchange(fresh []*sharedSecret) {
	if c.several == nil || len(fresh) < 2 {
		for _, s := range fresh {
			if !x25519.Shared(&s.secret, &c.private, &s.point) {
				s.secret = x25519.Key{}
			}
		}
		return
	}
	points := make([][32]byte, len(fresh))
	for i, s := range fresh {
		points[i] = s.point
	}
	c.several((*[32]byte)(&c.private), points)
	for i, s := range fresh {
		s.secret = points[i]
	}
}
