package cert_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

// A Top spares a reader the hashing of levels that it knows. It must not let a wrong hash pass there, since the path goes on into proofs
// that others check. The largest tree fills the Top.
func TestATopChangesNoVerdict(t *testing.T) {
	for _, count := range []int{0, 1, 2, 40, 12_000} {
		g, random := ledgertest.New(t, 1), rand.New(rand.NewPCG(1, 2))
		l := g.Open(faultfs.NewMemory())
		g.Commit(l, g.Unsigned(0, count, 1)...)
		names := make([]record.NameHash, 3+count*5/4)
		for i := range names {
			names[i] = record.HashName(ledgertest.Name(i))
		}
		k, items, err := l.Prove(names)
		g.Must(err)
		top, other := cert.NewTop(k.Root), cert.NewTop(record.Digest{1})
		for range 2 * len(names) {
			i := random.IntN(len(names))
			sound := items[i].Path
			flipped := cert.Path{Siblings: bytes.Clone(sound.Siblings), End: sound.End}
			if len(flipped.Siblings) > 0 {
				flipped.Siblings[random.IntN(len(flipped.Siblings))] ^= 1
			}
			cut := cert.Path{Siblings: sound.Siblings[:32*random.IntN(1+len(sound.Siblings)/32)], End: sound.End}
			longer := cert.Path{Siblings: append(bytes.Clone(sound.Siblings), make([]byte, 32)...), End: sound.End}
			for kind, p := range []cert.Path{flipped, cut, longer, {Siblings: sound.Siblings}, items[random.IntN(len(items))].Path, sound} {
				want, wantErr := p.Check(k.Root, names[i])
				for _, top := range []*cert.Top{top, other} {
					if got, err := p.CheckWith(top, k.Root, names[i]); got != want || (err == nil) != (wantErr == nil) {
						t.Fatalf("%d names, path of kind %d: %v with a Top, and %v without", count, kind, err, wantErr)
					}
				}
			}
			known := 32 * int(top.Known(names[i : i+1])[0])
			filled := make([]byte, known)
			if top.Fill(filled, &names[i]); !bytes.Equal(filled, sound.Siblings[:known]) || known < min(len(sound.Siblings), 12*32) {
				t.Fatalf("%d names: the Top has %d bytes of a path that has just passed, or has them wrong", count, known)
			}
		}
		if other.Known(names[:1])[0] != 0 {
			t.Error("a Top has learnt from another tree")
		}
	}
}
