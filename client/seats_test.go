package client_test

import (
	"testing"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/roster"
)

func TestThirteenCertifyAClaimAndAnUpdateUnderTheDefaultRules(t *testing.T) {
	ctx, cluster, c := start(t, inproc.Options{Operators: 13, Rules: new(roster.DefaultRules())})
	first := expect(t, cluster, true, 1)(c.Submit(ctx, claim(cluster, "a.ark", alice)))
	expect(t, cluster, true, 2)(c.Set(ctx, first, []byte("b"), alice))
}
