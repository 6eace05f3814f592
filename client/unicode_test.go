package client_test

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

// To a program with older Unicode tables than the operators', a newer international name looks like this one.
func TestANameThatTheTablesRejectCanBeLookedUp(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{})
		_, proof, err := c.Prove(ctx, "xn--a.ark", [16]byte{1})
		check(t, err)
		_, err = cert.NewVerifier(cluster.Genesis).Lookup(proof)
		check(t, err)
		_, err = c.LookupStale(ctx, "xn--a")
		check(t, err)
		_, err = c.Claim(ctx, "xn--a.ark", sole(alice), nil, alice)
		wantRefused(t, err, record.ErrBadName)
	})
}
