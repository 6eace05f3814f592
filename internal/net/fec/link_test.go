package fec

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// A pipe is both ends of a connection. It holds what is sent until a test reads it.
type pipe struct {
	queue chan []byte
	key   record.PublicKey
}

func (p *pipe) Send(m wire.Message)         { p.queue <- encode(m) }
func (p *pipe) Recv() (wire.Message, error) { return wire.Decode(<-p.queue) }
func (p *pipe) Close() error                { return nil }
func (p *pipe) Remote() transport.Remote    { return transport.Remote{Key: p.key} }

func encode(m wire.Message) []byte {
	encoded, err := wire.Append(nil, m)
	if err != nil {
		panic(err)
	}
	return encoded
}

// A line is a pipe with a link at each end.
type line struct {
	*pipe
	out, in transport.Conn
}

// needy returns a link of an operator whose quorums have no voter to spare.
func needy() *Link {
	l := New(13, 0)[1]
	l.turnout.lagging = 4
	return l
}

func connect(from, to *Link, channel wire.Channel, count int) (lines []line) {
	for range count {
		p := &pipe{queue: make(chan []byte, 1000)}
		lines = append(lines, line{p, from.Out(channel, p), to.In(p)})
	}
	return lines
}

// drain returns the messages that some lines yield.
func drain(t *testing.T, lines ...line) (all []wire.Message) {
	t.Helper()
	for _, l := range lines {
		for len(l.queue) > 0 {
			m, err := l.in.Recv()
			if err != nil {
				t.Fatal(err)
			}
			if _, nothing := m.(*wire.Padding); !nothing {
				all = append(all, m)
			}
		}
	}
	return all
}

func expect(t *testing.T, got []wire.Message, want ...wire.Message) {
	t.Helper()
	if !slices.EqualFunc(got, want, func(a, b wire.Message) bool { return bytes.Equal(encode(a), encode(b)) }) {
		t.Fatalf("%d messages came, which are not the %d expected", len(got), len(want))
	}
}

func bundleOf(count int) *wire.Bundle {
	b := new(wire.Bundle)
	for i := range count {
		b.Envelopes = append(b.Envelopes, make(seal.Envelope, 500+i))
		rand.Read(b.Envelopes[i])
	}
	return b
}

// speech returns a batch and the report that it signs.
func speech(number uint64) (*wire.Batch, *wire.Reports) {
	h := &cert.Header{Number: number}
	return &wire.Batch{Header: h}, &wire.Reports{Reports: []*wire.Report{{Number: number, Member: cert.Member{Header: h}}}}
}

func TestABundleComesOnceWhicheverConnectionStalls(t *testing.T) {
	for _, connections := range []int{2, 3, 9} {
		from, to := needy(), needy()
		lines := connect(from, to, wire.Claims, connections)
		for _, claims := range []int{1, 3, 30, wire.MaxBundle} {
			for stalled := range lines {
				bundle := bundleOf(claims)
				lines[0].out.Send(bundle)
				expect(t, drain(t, slices.Delete(slices.Clone(lines), stalled, stalled+1)...), bundle)
				expect(t, drain(t, lines[stalled]))
			}
		}
		if to.assembly.held != 0 || len(to.assembly.puzzles) != 0 {
			t.Errorf("%d bytes are still held", to.assembly.held)
		}
	}
}

func TestNoPieceGoesToAClosedConnectionOrToAnotherKey(t *testing.T) {
	from, to := needy(), needy()
	lines, bundle := connect(from, to, wire.Claims, 6), bundleOf(100)
	lines[4].key[0], lines[5].key[0] = 1, 1
	for open := 3; open > 0; open-- {
		lines[open].out.Close()
		lines[0].out.Send(bundle)
		expect(t, drain(t, lines[:open]...), bundle)
		if slices.ContainsFunc(lines, func(l line) bool { return len(l.queue) > 0 }) {
			t.Fatalf("with %d connections open, a piece has gone astray", open)
		}
	}
}

func TestWhatNoHonestPeerSendsEndsTheConnection(t *testing.T) {
	piece := func(size, parts, index int) wire.Message {
		return &wire.Piece{Size: size, Parts: parts, Index: index, Bytes: make([]byte, divideUp(size, parts))}
	}
	for name, sent := range map[string][]wire.Message{
		"one piece twice":       {piece(9, 3, 0), piece(9, 3, 0)},
		"another size":          {piece(9, 2, 0), piece(90, 2, 1)},
		"more parts":            {piece(9, 2, 0), piece(9, 9, 9)},
		"pieces of no message":  {piece(9, 2, 0), piece(9, 2, 2)},
		"pieces of a piece":     {cut(encode(piece(9, 1, 0)), 1)[0]},
		"a spare of no message": {&wire.Spare{}},
		"a brief of no type":    {&wire.Brief{}},
		"a brief cut short":     {&wire.Brief{Type: encode(new(wire.Reports))[0]}},
		"a brief of a request":  {&wire.Brief{Type: encode(new(wire.WantSnapshot))[0]}},
		"a spare of a bundle":   {&wire.Spare{Message: encode(bundleOf(1))}},
	} {
		l := connect(needy(), needy(), wire.Claims, 1)[0]
		var err error
		for _, m := range sent {
			l.Send(m)
			_, err = l.in.Recv()
		}
		if !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}

func TestPiecesThatMakeNoBundleTakeBoundedMemoryAndAreLostOnlyWithAConnection(t *testing.T) {
	for _, size := range []int{1, 1 << 20} {
		var a assembly
		var err error
		sent := 0
		for ; err == nil && sent*(size+puzzleBytes) < 2*mostHeld; sent++ {
			_, err = a.add(&wire.Piece{ID: uint64(sent), Size: 2 * size, Parts: 2, Bytes: make([]byte, size)})
		}
		if err != errBacklog || sent*(size+puzzleBytes) < mostHeld || len(a.puzzles) > 0 {
			t.Fatalf("after %d pieces of %d bytes, %d are held, and the error is %v", sent, size, len(a.puzzles), err)
		}
		if m, err := a.add(cut(encode(bundleOf(1)), 1)[1]); m == nil {
			t.Errorf("the next bundle did not come: %v", err)
		}
	}
}

func TestSparesReachTheCoreOnlyWhileTheFirstCopiesAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, to := needy(), needy()
		votes, proposals := connect(from, to, wire.Votes, 1)[0], connect(from, to, wire.Proposals, 1)[0]
		unsealing, shares := connect(from, to, wire.Unsealing, 1)[0], new(wire.Shares)
		for number := uint64(1); number <= 4; number++ {
			batch, report := speech(number)
			block := &wire.Proposal{Block: &wire.Block{Height: number}}
			votes.out.Send(batch)
			votes.out.Send(report)
			proposals.out.Send(block)
			time.Sleep(bundleGap)
			unsealing.out.Send(shares)
			stalled := number%2 == 0
			if stalled {
				expect(t, drain(t, unsealing), shares, batch, block)
			}
			if expect(t, drain(t, votes, proposals), batch, report, block); !stalled {
				expect(t, drain(t, unsealing), shares)
			}
		}
	})
}

func TestSparesAndThenPiecesAreSentOnlyWhileVotersLag(t *testing.T) {
	links := New(13, 0)
	votes, claims := connect(links[1], needy(), wire.Votes, 1)[0], connect(links[1], needy(), wire.Claims, 2)
	batch, _ := speech(1)
	height := uint64(0)
	for _, step := range []struct{ laggards, messages int }{{0, 1}, {1, 1}, {2, 2}, {3, 2}, {4, 3}, {0, 1}} {
		height += 1 + mostLag
		for _, l := range links[1+step.laggards:] {
			back := connect(needy(), l, wire.Votes, 1)[0]
			back.out.Send(&wire.Batch{Header: batch.Header, Entries: []cert.Entry{{Kind: cert.KindPrepare, Number: height}}})
			drain(t, back)
		}
		votes.out.Send(batch)
		claims[0].out.Send(bundleOf(1))
		if sent := len(claims[0].queue) + len(claims[1].queue); sent != step.messages {
			t.Fatalf("beside %d laggards, a bundle went as %d messages", step.laggards, sent)
		}
		drain(t, claims...)
	}
}

func TestNothingIsSentTwiceForAWhileAfterBackingOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from := needy()
		votes, claims := connect(from, needy(), wire.Votes, 1)[0], connect(from, needy(), wire.Claims, 2)
		unsealing := connect(from, needy(), wire.Unsealing, 1)[0]
		batch, _ := speech(1)
		links := Set{from}
		links.BackOff()
		for _, messages := range []int{1, 1, 3} {
			votes.out.Send(batch)
			claims[0].out.Send(bundleOf(1))
			if sent := len(claims[0].queue) + len(claims[1].queue); sent != messages {
				t.Fatalf("a bundle went as %d messages, want %d", sent, messages)
			}
			if links.Needed() {
				t.Fatal("the link is to be watched although no claim has been opened")
			}
			if unsealing.out.Send(new(wire.Shares)); !links.Needed() {
				t.Fatal("the link is not watched, so it may be full when the time is up")
			}
			drain(t, claims...)
			time.Sleep(backOffFor / 2)
		}
	})
}

func TestLargeBlocksAreNotAllSentTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, to := needy(), needy()
		proposals, unsealing := connect(from, to, wire.Proposals, 1)[0], connect(from, to, wire.Unsealing, 1)[0]
		_, litter := speech(1)
		litter.Reports[0].Receipts = make([]wire.Receipt, wire.MaxReceipts)
		sent := 0
		for height := range uint64(100) {
			proposals.out.Send(&wire.Proposal{Block: &wire.Block{Height: 1 + height, Reports: slices.Repeat(litter.Reports, 1+int(height%4))}})
			unsealing.out.Send(new(wire.Shares))
			for _, m := range drain(t, unsealing)[1:] {
				sent += len(encode(m))
			}
			time.Sleep(10 * time.Millisecond)
		}
		if sent < spareRate/2 || sent > spareRate+spareBurst {
			t.Errorf("a second's spares had %d bytes", sent)
		}
	})
}

func TestBundlesTakeTheSparesAlongAtOnce(t *testing.T) {
	from, to := needy(), needy()
	votes, claims := connect(from, to, wire.Votes, 1)[0], connect(from, to, wire.Claims, 2)
	batch, _ := speech(1)
	bundle := bundleOf(1)
	votes.out.Send(batch)
	claims[0].out.Send(bundle)
	expect(t, drain(t, claims...), bundle, batch)
}

func TestBlocksOfAnySizeComeUnchangedAndNameEachBundleInFullOnlyOnce(t *testing.T) {
	proposals := connect(needy(), needy(), wire.Proposals, 1)[0]
	for bundles := range wire.MaxReceipts / 2 { // The largest do not fit a brief.
		_, m := speech(1)
		report := m.Reports[0]
		report.Receipts = make([]wire.Receipt, bundles)
		for i := range report.Receipts {
			rand.Read(report.Receipts[i].Bundle.ID[:])
		}
		for range 3 {
			rand.Read(report.Member.Header.Signature[:])
			block := &wire.Proposal{Block: &wire.Block{Reports: slices.Repeat(m.Reports, 13)}}
			proposals.out.Send(block)
			sent := <-proposals.queue
			if proposals.queue <- sent; bundles == 30 && len(sent) > len(encode(block))*2/3 {
				t.Errorf("%d bytes were sent for %d", len(sent), len(encode(block)))
			}
			expect(t, drain(t, proposals), block)
		}
	}
}
