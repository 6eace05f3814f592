package seal

import (
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// The basis of an envelope is the data with which anybody can open it, whatever form of the envelope they hold. For a
// sound envelope it is the shares of the first f+1 seats. For a misdealt one it is f+1 shares that do not fit together,
// each with its seat and its path.

// A provenShare is one that an envelope is known to commit to.
type provenShare struct {
	seat  int
	share Share
	path  Path
}

func (p *provenShare) code(c *codec.Codec) {
	codec.Uint(c, &p.seat, roster.MaxSeats-1)
	c.Fixed(p.share[:])
	codec.List(c, (*[]record.Digest)(&p.path), deepest, (*record.Digest).Code)
}

// AppendBasis appends the basis of an opening that has enough shares.
func (g *Opening) AppendBasis(buf []byte) []byte {
	if g.Misdealt() {
		return codec.Append(buf, codec.Func(g.codeProven))
	}
	buf = append(buf, 0) // No share needs a path.
	for seat := range g.size.OneHonest() {
		buf = append(buf, g.shares[seat][:]...)
	}
	return buf
}

func (g *Opening) codeProven(c *codec.Codec) {
	codec.List(c, &g.proven, roster.MaxSeats, (*provenShare).code)
}

// noteProven keeps, for the basis, the shares that are held of a whole envelope.
func (g *Opening) noteProven() {
	tree := merkle.New(g.envelope.commitments(nil, g.size))
	for seat := range g.held.Seats() {
		g.proven = append(g.proven, provenShare{seat, g.shares[seat], tree.Path(seat)})
	}
}

// Settle gives a new opening the basis at the start of buf, which may be a liar's, and returns the rest of buf. The opening then has
// Enough, unless the basis is false.
func (g *Opening) Settle(buf []byte) (rest []byte) {
	var claimed Opening
	rest, err := codec.DecodePrefix(buf, codec.Func(claimed.codeProven))
	switch {
	case err != nil:
		return nil
	case len(claimed.proven) > 0:
		g.Doubt()
		for _, p := range claimed.proven {
			if p.seat < int(g.size) {
				g.Prove(p.seat, p.share, p.path)
			}
		}
		return rest
	case len(rest) < g.size.OneHonest()*ShareSize:
		return nil
	}
	for seat := range g.size.OneHonest() {
		g.take(seat, Share(rest[seat*ShareSize:]), inDoubt)
	}
	return rest[g.size.OneHonest()*ShareSize:]
}
