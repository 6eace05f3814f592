package simd

import "github.com/ark-registry/ark/record"

// Parent is merkle.Parent, by the end of Flush. It reads the children at once, so parent may be one of them.
func (h *Hasher) Parent(parent, left, right *record.Digest) {
	m := (*[65]byte)(h.Next(parent, 65))
	m[0], *(*record.Digest)(m[1:]) = 1, *left
	*(*record.Digest)(m[33:]) = *right
}

// Roots leaves the merkle.Root of each list in its first element, and overwrites the others. No list may be empty, and each is cut down
// to that one element. The leaves may be digests that the Hasher still owes.
func (h *Hasher) Roots(lists [][]record.Digest) {
	for climbing := true; climbing; {
		h.Flush()
		climbing = false
		for at, level := range lists {
			pairs := len(level) / 2
			for i := range pairs {
				h.Parent(&level[i], &level[2*i], &level[2*i+1])
			}
			if len(level)%2 == 1 {
				level[pairs] = level[2*pairs]
			}
			lists[at], climbing = level[:len(level)-pairs], climbing || pairs > 0
		}
	}
}
