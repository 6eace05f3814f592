package transport

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/warrant"
	"github.com/ark-registry/ark/record"
)

func TestOnlyAWarrantThatHoldsStandsForASeat(t *testing.T) {
	id, operator, mirror, other := record.Digest{1}, record.GenerateKey(), record.GenerateKey(), record.GenerateKey()
	tomorrow := uint64(time.Now().Unix() + 86_400)
	good := warrant.Warrant{Mirror: mirror.Public(), Expires: tomorrow, URL: "https://a.example/?#"}
	misattributed, prolonged := good.Sign(id, other), good.Sign(id, operator)
	misattributed.Operator = operator.Public()
	prolonged.Expires++
	for flaw, w := range map[string]*warrant.Warrant{
		"":                 good.Sign(id, operator),
		"none":             nil,
		"another seat":     good.Sign(id, other),
		"another signer":   misattributed,
		"another registry": good.Sign(record.Digest{2}, operator),
		"another mirror":   warrant.Warrant{Mirror: other.Public(), Expires: tomorrow}.Sign(id, operator),
		"expired":          warrant.Warrant{Mirror: mirror.Public(), Expires: tomorrow - 86_401}.Sign(id, operator),
		"prolonged":        prolonged,
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		acceptor := NewAcceptor(id, mirror, []int{0}, func(Remote) Limits { return Generous })
		acceptor.Show(w)
		go func() {
			for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
				defer raw.Close()
				acceptor.Accept(t.Context(), raw)
			}
		}()
		dialer, addr := Dialer{Registry: id}, listener.Addr().String()
		if _, err := dialer.DialSeat(t.Context(), addr, 0, operator.Public()); errors.Is(err, ErrWrongKey) != (flaw != "") || flaw == "" && err != nil {
			t.Errorf("%q: %v", flaw, err)
		}
		if _, err := dialer.Dial(t.Context(), addr, 0, operator.Public()); !errors.Is(err, ErrWrongKey) {
			t.Errorf("%q: a mirror passed for the operator itself: %v", flaw, err)
		}
	}
}
