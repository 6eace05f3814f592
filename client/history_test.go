package client_test

import (
	"errors"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Every operator lies: they certify a claim in Alice's name that she never signed. A lookup has to take their word.
func TestHistoryChecksOwnersSignatures(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, _, c := start(t, inproc.Options{Wrap: func(cluster *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
			forged := must(claim(cluster, "a.ark", alice).With(claim(cluster, "a.ark", bob).Shares))
			certificate := &cert.Quorum{Entry: cert.FastPathEntry(forged), Members: threeSay(cluster, cert.FastPathEntry(forged))}
			return tapped(func(inproc.Server) tap {
				return tap{out: func(_ transport.Conn, m wire.Message) wire.Message {
					answer, ok := m.(*wire.Answer)
					if !ok {
						return m
					}
					lie := *answer
					lie.Items = []cert.Item{{Path: answer.Items[0].Path, Record: forged, Certificate: certificate}}
					return &lie
				}}
			})(cluster, s)
		}})
		if result, err := c.Lookup(ctx, "a.ark"); err != nil || result.Record == nil {
			t.Fatal("the forgery does not even pass a lookup:", err)
		}
		if records, err := c.History(ctx, "a.ark"); !errors.Is(err, cert.ErrInvalid) || !errors.Is(err, record.ErrBadSignature) {
			t.Errorf("got %d records, %v", len(records), err)
		}
	})
}
