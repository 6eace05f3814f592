package fec

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
)

// The lab's liars send only whole messages, so this is where a peer's own pieces, spares and briefs are tried.
func FuzzWhatAPeerSends(f *testing.F) {
	batch, reports := speech(1)
	batch.Entries = []cert.Entry{{Kind: cert.KindPrepare, Number: 1}}
	pieces := cut(encode(bundleOf(1)), 2)
	f.Add(encode(pieces[2]), encode(pieces[0]), encode(pieces[1]))
	for _, m := range []wire.Message{batch, reports, &wire.Proposal{Block: &wire.Block{Reports: reports.Reports}}} {
		var memo codec.Memo
		first, _ := wire.NewBrief(m, &memo)
		again, _ := wire.NewBrief(m, &memo)
		f.Add(encode(&wire.Spare{Message: encode(m)}), encode(first), encode(again))
	}
	f.Fuzz(func(t *testing.T, a, b, c []byte) {
		l := connect(needy(), needy(), wire.Claims, 1)[0]
		for _, sent := range [][]byte{a, b, c} {
			l.queue <- sent
			m, err := l.in.Recv()
			if err != nil {
				return
			}
			switch m.(type) {
			case nil, *wire.Piece, *wire.Spare, *wire.Brief:
				t.Fatalf("the core is given a %T", m)
			case *wire.Batch, *wire.Reports, *wire.Proposal, *wire.Bundle: // An operator passes these on, and its peers must not take it for a liar.
				onward := connect(needy(), needy(), wire.ChannelOf(m), 3)
				onward[0].out.Send(m)
				expect(t, drain(t, onward...), m)
			}
		}
	})
}
