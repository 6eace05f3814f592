package liar

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/keyfile"
	"github.com/ark-registry/ark/record"
)

// Survey turns a true survey into the worst that a liar can make of it, which must then be signed again. It spoils and withholds
// proofs, and says in every way that it can that some other records have won.
func Survey(s *rescue.Survey, dice *rand.Rand, invented ...*record.Record) {
	p, sometimes := &s.Proofs, func() bool { return dice.IntN(3) == 0 }
	for _, b := range p.Bases {
		switch dice.IntN(4) {
		case 0:
			b.Shares[dice.IntN(len(b.Shares))] ^= 1
		case 1:
			b.Shares = b.Shares[:dice.IntN(len(b.Shares))]
		case 2:
			b.Height++
		}
	}
	p.Bundles = slices.DeleteFunc(p.Bundles, func(*wire.Bundle) bool { return sometimes() })

	// A bundle's key is the same for all forms of its envelopes, so a copy without any shares can take the place of an honest survey's.
	for i, b := range p.Bundles {
		bare := &wire.Bundle{Epoch: b.Epoch, Seat: b.Seat, Number: b.Number, Priced: b.Priced, Updates: b.Updates, Tags: b.Tags}
		for _, e := range b.Envelopes {
			bare.Envelopes = append(bare.Envelopes, e.CopyFor(0).CopyFor(0)) // The copy of a slip is bare.
		}
		p.Bundles[i] = bare
	}

	// Another block gets the commits of each true one.
	for _, b := range slices.Clone(p.Blocks) {
		other := &wire.Block{Epoch: b.Epoch, View: b.View, Height: b.Height, Parent: b.Parent, Next: b.Next}
		other.Reports = b.Reports[min(1, len(b.Reports)):]
		for _, q := range p.Commits {
			if q.Digest == b.Digest() && other.Digest() != b.Digest() {
				forged := &cert.Quorum{Entry: q.Entry, Members: q.Members}
				forged.Digest = other.Digest()
				p.Blocks, p.Commits = append(p.Blocks, other), append(p.Commits, forged)
			}
		}
	}
	if len(invented) == 0 {
		return
	}
	invented = invented[:min(len(invented), wire.MaxBundle)]
	bundle := &wire.Bundle{Updates: invented}
	for _, b := range p.Blocks {
		for _, r := range b.Reports {
			forged := *r
			forged.Receipts = []wire.Receipt{{Bundle: bundle.Key(), Good: wire.All(len(invented)), First: wire.All(len(invented))}}
			p.Reports = append(p.Reports, &forged)
		}
	}
	p.Bundles, p.Before = append(p.Bundles, bundle), append(p.Before, invented...)
	s.Endorsed, s.Marked = append(s.Endorsed, invented...), append(s.Marked, invented...)
}

// SurveyFile does that to the file that "ark rescue halt" has written. The liar says that it has won each of some names itself.
func SurveyFile(path, keyFile string, registry record.Digest, names ...string) error {
	var file struct {
		Format string `json:"format"`
		Survey []byte `json:"survey"`
	}
	opened, err := keyfile.Open(keyFile, nil)
	if err := cmp.Or(err, files.ReadLargeJSON(path, &file, math.MaxInt32)); err != nil {
		return err
	}
	key := opened.(record.PrivateKey)
	s, invented := new(rescue.Survey), make([]*record.Record, len(names))
	for i, name := range names {
		if invented[i], err = (record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public())}).Sign(registry, nil, key); err != nil {
			return err
		}
	}
	if err := codec.Decode(file.Survey, s); err != nil {
		return err
	}
	Survey(s, rand.New(rand.NewPCG(uint64(len(file.Survey)), 1)), invented...)
	s.Sign(registry, key)
	file.Survey = codec.Append(nil, s)
	return files.WriteJSON(files.Replace, path, file)
}
