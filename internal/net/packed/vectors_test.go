package packed_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/internal/net/packed"
	"github.com/ark-registry/ark/record"
)

var update = flag.Bool("update", false, "write "+vectorsPath)

const vectorsPath = "../../../docs/lookup-vectors.json"

func inHex(v codec.Value) string { return hex.EncodeToString(codec.Append(nil, v)) }

func packedVectors(t *testing.T, m *mirror) (vectors []map[string]any) {
	many := m.ask(12)
	for _, v := range []struct {
		name  string
		ask   *cert.Ask
		seats int
		spoil func(*packed.Answer)
	}{
		{"one name", m.ask(1), 3, nil},
		{"no statements", m.ask(2), 0, nil},
		{"names that are present, absent and repeated", &cert.Ask{Names: append(many.Names, many.Names[0], record.NameHash{})}, 3, nil},
		{"a sibling too few", m.ask(1), 1, func(p *packed.Answer) { p.Siblings = p.Siblings[32:] }},
		{"a sibling too many", m.ask(1), 1, func(p *packed.Answer) { p.Siblings = append(p.Siblings, p.Siblings[:32]...) }},
		{"a zero that is not used", m.ask(1), 1, func(p *packed.Answer) { p.Empty = append(p.Empty, 99) }},
		{"a position beyond the ask", m.ask(1), 1, func(p *packed.Answer) { p.Items[0].Position = 1 }},
		{"more items than names", m.ask(1), 1, func(p *packed.Answer) { p.Items = append(p.Items, p.Items[0]) }},
		{"a path that ends where another goes on", m.ask(2), 1, func(p *packed.Answer) { p.Items[0].Depth, p.Siblings, p.Empty = 0, nil, nil }},
		{"an ask's path that is too short", m.ask(1), 1, func(p *packed.Answer) { p.Path = p.Path[1:] }},
	} {
		a := m.answer(v.ask, v.seats)
		if len(a.Items) > 2 {
			a.Items[0].Record, a.Items[0].Certificate = m.Unsigned(0, 1, 1)[0], a.Checkpoint.Certificate
		}
		p, vector := packed.Pack(a, v.ask.Names, nil), map[string]any{"name": v.name, "ask": inHex(v.ask), "checkpoint": inHex(a.Checkpoint)}
		if v.spoil != nil {
			v.spoil(p)
		} else {
			vector["answer"] = inHex(a)
		}
		got, err := p.Unpack(v.ask, a.Checkpoint, nil, nil)
		if (err == nil) != (v.spoil == nil) || err == nil && inHex(got) != inHex(a) || len(a.Items) > 2 && len(p.Empty) < 2 {
			t.Errorf("%s: %v, with %d zeros", v.name, err, len(p.Empty))
		}
		vector["packed"], vectors = inHex(p), append(vectors, vector)
	}
	return vectors
}

func subtreeVectors(t *testing.T, m *mirror) (vectors []map[string]any) {
	for _, v := range []struct {
		name  string
		depth int
		spoil func(*crowd.Branch, *crowd.Subtree)
	}{
		{"a branch", 3, nil},
		{"a branch below the end of the tree", 30, nil},
		{"a leaf left out", 3, func(_ *crowd.Branch, s *crowd.Subtree) { s.Leaves = s.Leaves[1:] }},
		{"a leaf twice", 3, func(_ *crowd.Branch, s *crowd.Subtree) { s.Leaves = slices.Concat(s.Leaves[:1], s.Leaves) }},
		{"leaves out of order", 3, func(_ *crowd.Branch, s *crowd.Subtree) { slices.Reverse(s.Leaves) }},
		{"another branch", 3, func(b *crowd.Branch, _ *crowd.Subtree) { b.First[0] ^= 0x20 }},
		{"part of a sibling", 3, func(_ *crowd.Branch, s *crowd.Subtree) { s.Siblings = append(s.Siblings, 0) }},
	} {
		branch := crowd.BranchOf(record.NameHash{0xa5, 0x5a}, v.depth)
		k, subtree, err := m.ledger.Subtree(branch)
		if m.Must(err); v.spoil != nil {
			v.spoil(&branch, &subtree)
		}
		if err := subtree.Check(k.Root, branch); (err == nil) != (v.spoil == nil) {
			t.Errorf("%s: %v", v.name, err)
		}
		vectors = append(vectors, map[string]any{"name": v.name, "root": k.Root, "branch": inHex(&branch), "subtree": inHex(&subtree), "checks": v.spoil == nil})
	}
	return vectors
}

func TestThePublishedVectorsAreCurrent(t *testing.T) {
	m := newMirror(t, 60, 1)
	text, err := json.MarshalIndent(map[string]any{"packed": packedVectors(t, m), "subtrees": subtreeVectors(t, m)}, "", " ")
	if m.Must(err); *update {
		m.Must(os.WriteFile(vectorsPath, append(text, '\n'), 0o644))
	}
	if published, err := os.ReadFile(vectorsPath); err != nil || !bytes.Equal(bytes.TrimSpace(published), text) {
		t.Errorf("run go test ./internal/net/packed -update (%v)", err)
	}
}
