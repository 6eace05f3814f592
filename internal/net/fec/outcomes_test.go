package fec

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A loopback hands back what it is sent, encoded and decoded.
type loopback struct {
	transport.Conn
	encoded []byte
}

func (l *loopback) Send(m wire.Message)         { l.encoded, _ = wire.Append(nil, m) }
func (l *loopback) Recv() (wire.Message, error) { return wire.Decode(l.encoded) }

func TestOutcomesThatShareTheirSignersTravelShortAndComeBackWhole(t *testing.T) {
	winner, _ := record.Content{Name: "a.ark", Version: 1, Owner: record.Sole(record.GenerateKey().Public())}.With(nil)
	signers := &cert.Quorum{Entry: cert.FastPathEntry(winner)}
	for seat := range 9 {
		member := cert.Member{Header: &cert.Header{Roster: 1, Seat: seat, Count: 16}, Path: make([]record.Digest, 4)}
		rand.Read(member.Header.Signature[:])
		for i := range member.Path {
			rand.Read(member.Path[i][:])
		}
		signers.Members = append(signers.Members, member)
	}
	link := new(loopback)
	operator, mirror := ToMirror(link), FromOperator(link)
	for client := range uint64(3) {
		for _, reply := range []wire.Message{&wire.Refusal{}, &wire.Outcome{Slot: winner.Slot(), Certified: &cert.Certified{Record: winner, Certificate: signers}}} {
			sent := reply
			if client != 1 { // That one is the mirror itself.
				sent = &wire.Relay{Client: client, Message: reply}
			}
			operator.Send(sent)
			got, err := mirror.Recv()
			if err != nil {
				t.Fatal(err)
			}
			want, _ := wire.Append(nil, sent)
			if again, _ := wire.Append(nil, got); !bytes.Equal(again, want) {
				t.Fatalf("a %T for client %d has changed on its way", reply, client)
			}
			if _, is := reply.(*wire.Outcome); is && client > 0 && 2*len(link.encoded) > len(want) {
				t.Errorf("an outcome of %d bytes took %d", len(want), len(link.encoded))
			}
		}
	}
}
