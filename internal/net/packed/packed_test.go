package packed_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/packed"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

// A mirror answers asks from a real ledger. Its statements are not signed, since packing does not look at signatures.
type mirror struct {
	*ledgertest.Registry
	ledger *ledger.Ledger
	names  int
	random *rand.Rand
}

func newMirror(t testing.TB, names, dataBytes int) *mirror {
	g := ledgertest.New(t, 1)
	l := g.Open(faultfs.NewMemory())
	g.Commit(l, g.Unsigned(0, names, dataBytes)...)
	return &mirror{g, l, names, rand.New(rand.NewPCG(1, 2))}
}

// ask draws so many names, of which about a fifth are absent.
func (m *mirror) ask(count int) *cert.Ask {
	ask := &cert.Ask{Nonce: [16]byte{1}}
	for range count {
		ask.Names = append(ask.Names, record.HashName(ledgertest.Name(m.random.IntN(1+m.names*5/4))))
	}
	return ask
}

// answer puts the ask into a question of four.
func (m *mirror) answer(ask *cert.Ask, seats int) *cert.Answer {
	checkpoint, items, err := m.ledger.Prove(ask.Names)
	m.Must(err)
	tree := (&cert.Question{Asks: []cert.ShortAsk{{}, ask.Short(), {}, {}}}).Tree()
	a := &cert.Answer{Index: 1, Path: tree.Path(1), Checkpoint: checkpoint, Items: items}
	for seat := range seats {
		s := &cert.Statement{Roster: 1, Seat: seat, Asks: 4, Question: tree.Root(), Checkpoint: checkpoint.Number, Signature: record.Signature{byte(seat)}}
		if seat == 0 {
			s.Exceptions = []cert.Exception{{Ask: 2, Version: 3}}
		}
		a.Statements = append(a.Statements, s)
	}
	return a
}

// carry packs an answer, and returns its size and what the reader makes of it. The top, if there is one, learns from it.
func (m *mirror) carry(ask *cert.Ask, a *cert.Answer, top *cert.Top) (int, *cert.Answer) {
	known, p := top.Known(ask.Names), new(packed.Answer)
	sent := codec.Append(nil, packed.Pack(a, ask.Names, known))
	m.Must(codec.Decode(sent, p))
	got, err := p.Unpack(ask, a.Checkpoint, known, top)
	m.Must(err)
	m.Must(checkPaths(ask, got, top))
	return len(sent), got
}

func (m *mirror) newTop() *cert.Top { return cert.NewTop(m.ledger.Checkpoint().Root) }

func checkPaths(ask *cert.Ask, a *cert.Answer, top *cert.Top) error {
	for _, it := range a.Items {
		if _, err := it.Path.CheckWith(top, a.Checkpoint.Root, ask.Names[it.Position]); err != nil {
			return err
		}
	}
	return nil
}

func TestAnAnswerComesBackByteForByteAndNoHashIsSentTwice(t *testing.T) {
	for _, names := range []int{0, 1, 2, 50, 3000} {
		m := newMirror(t, names, 1)
		top := m.newTop()
		for round := range 60 {
			ask := m.ask(1 + round*round/20)
			a := m.answer(ask, 9)
			if round%3 == 1 && len(a.Items) > 1 {
				a.Items = a.Items[1:] // That name waits for a write.
				a.Items[0].Certificate = a.Checkpoint.Certificate
			}
			want := codec.Append(nil, a)
			var sizes []int
			for _, top := range []*cert.Top{nil, top, top} {
				size, got := m.carry(ask, a, top)
				if sizes = append(sizes, size); !bytes.Equal(codec.Append(nil, got), want) {
					t.Fatalf("%d names, round %d: the answer has changed", names, round)
				}
			}
			if sizes[1] > sizes[0] || sizes[2] > sizes[1] || names == 3000 && sizes[2] > sizes[0]-8*32 {
				t.Fatalf("%d names, round %d: it takes %v bytes as the reader knows more", names, round, sizes)
			}
		}
		all := &cert.Ask{}
		for i := range names {
			all.Names = append(all.Names, record.HashName(ledgertest.Name(i)))
		}
		if p := packed.Pack(m.answer(all, 9), all.Names, nil); len(p.Siblings) > 0 {
			t.Errorf("the paths of all %d names need %d bytes of siblings", names, len(p.Siblings))
		}
	}
}

func FuzzUnpack(f *testing.F) {
	m := newMirror(f, 50, 1)
	ask, top := m.ask(5), m.newTop()
	a := m.answer(ask, 3)
	m.carry(&cert.Ask{Names: ask.Names[:1]}, m.answer(&cert.Ask{Names: ask.Names[:1]}, 0), top)
	known := top.Known(ask.Names)
	sound := codec.Append(nil, packed.Pack(a, ask.Names, known))
	for i := range sound {
		damaged := bytes.Clone(sound)
		damaged[i] ^= 1 << (i % 3)
		f.Add(damaged)
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		var p packed.Answer
		if codec.Decode(raw, &p) != nil {
			return
		}
		got, err := p.Unpack(ask, a.Checkpoint, known, top)
		if err != nil {
			return
		}
		// What is learnt from an answer must be true, however much of it verifies, or later answers would fail.
		learnt := m.newTop()
		if with, without := checkPaths(ask, got, learnt), checkPaths(ask, got, nil); (with == nil) != (without == nil) {
			t.Fatalf("with a top: %v, and without: %v", with, without)
		}
		if _, again := m.carry(ask, a, learnt); !bytes.Equal(codec.Append(nil, again), codec.Append(nil, a)) {
			t.Fatal("the reader has learnt a false hash")
		}
	})
}

// BenchmarkLookup reports the bytes and the time of one lookup among a million names, without the checkpoint, and with no
// signature verified. A reader with a top forgets it after 150 lookups or 20 asks, whichever is more, as it would at each checkpoint.
func BenchmarkLookup(b *testing.B) {
	m := newMirror(b, 1_000_000, 130)
	for _, count := range []int{1, 4, 32, 512} {
		asks, answers := make([]*cert.Ask, max(20, 150/count)), []*cert.Answer{}
		for i := range asks {
			asks[i] = m.ask(count)
			answers = append(answers, m.answer(asks[i], 9))
		}
		for _, form := range []string{"plain", "packed", "top"} {
			newTop := func() *cert.Top { return map[string]*cert.Top{"top": m.newTop()}[form] }
			known, top := make([][]byte, len(asks)), newTop()
			encode := func(buf []byte, i int) []byte {
				if form == "plain" {
					return codec.Append(buf, codec.Func(func(c *codec.Codec) { answers[i].CodeAround(c, func() {}) }))
				}
				return codec.Append(buf, packed.Pack(answers[i], asks[i].Names, known[i]))
			}
			var sent [][]byte
			for i, ask := range asks {
				known[i] = top.Known(ask.Names)
				sent = append(sent, encode(nil, i))
				m.carry(ask, answers[i], top)
			}
			run := func(side string, all func()) {
				b.Run(fmt.Sprintf("names=%d/%s/%s", count, form, side), func(b *testing.B) {
					for b.Loop() {
						all()
					}
					lookups := float64(len(asks) * count)
					b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/lookups, "ns/op")
					b.ReportMetric(float64(len(bytes.Join(sent, nil)))/lookups, "bytes/lookup")
				})
			}
			var buf []byte
			run("mirror", func() {
				for i := range asks {
					buf = encode(buf[:0], i)
				}
			})
			run("reader", func() {
				top := newTop()
				for i, ask := range asks {
					a := &cert.Answer{Checkpoint: answers[i].Checkpoint}
					if p := new(packed.Answer); form == "plain" {
						m.Must(codec.Decode(sent[i], codec.Func(func(c *codec.Codec) { a.CodeAround(c, func() {}) })))
					} else {
						m.Must(codec.Decode(sent[i], p))
						a, _ = p.Unpack(ask, answers[i].Checkpoint, top.Known(ask.Names), top)
					}
					m.Must(checkPaths(ask, a, top))
				}
			})
		}
	}
}
