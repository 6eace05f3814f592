package records_test

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/records"
)

func TestALookupHasTheIncludedRecordsUntilTheirNameIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, c, key := t.Context(), inproc.StartSimulated(t, inproc.Options{Shards: 2}).Client(), record.GenerateKey()
		saved := func(outcome *client.Outcome, err error) *record.Record {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
			return outcome.Certified.Record
		}
		reader := records.NewReader(c)
		expect := func(want string) {
			t.Helper()
			if got, err := reader.Lookup(ctx, "Shop"); err != nil || strings.Join(strings.Fields(fmt.Sprint(got)), " ") != want {
				t.Errorf("got %v, %v; want %s", got, err, want)
			}
		}
		const own = "[shop.ark. 300 IN A 192.0.2.1"
		plan := saved(c.Claim(ctx, "plan", record.Sole(key.Public()), nil, key))
		shop := saved(c.Claim(ctx, "shop", record.Sole(key.Public()), []byte("$INCLUDE plan.ark 1\n@ A 192.0.2.1"), key))
		plan = saved(c.Set(ctx, plan, []byte("www CNAME @\n@ A 192.0.2.66"), key))
		expect(own + " www.shop.ark. 300 IN CNAME shop.ark.]")
		if got, err := records.Parse(shop); len(got) != 1 || !errors.Is(err, records.ErrIncludes) {
			t.Errorf("Parse gives %v, %v", got, err)
		}

		saved(c.Release(ctx, plan, key))
		if _, err := reader.Lookup(ctx, "plan"); !errors.Is(err, client.ErrNotClaimed) {
			t.Errorf("a released name gives %v", err)
		}
		thief := record.GenerateKey()
		saved(c.Claim(ctx, "plan", record.Sole(thief.Public()), []byte("www A 192.0.2.66"), thief))
		expect(own + "]")
	})
}

func TestADraftedNameServerDoesNotPassToTheNextClaimOfItsName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, c, key := t.Context(), inproc.StartSimulated(t, inproc.Options{}).Client(), record.GenerateKey()
		me, servers := record.Sole(key.Public()), []byte("@ NS ns.host.ark.")
		save := func(draft record.Content, from *record.Record) {
			must(c.Save(ctx, must(draft.Sign(c.Verifier().ID(), from, key))))
		}
		host := must(c.Claim(ctx, "host", me, nil, key)).Certified.Record

		bare := must(c.Claim(ctx, "bare", me, nil, key)).Certified.Record
		save(must(client.DraftSet(bare, servers)), bare)
		edited := must(c.Claim(ctx, "edited", me, nil, key)).Certified.Record
		save(must(c.Complete(ctx, edited, must(client.DraftSet(edited, servers)))), edited)
		save(must(c.Complete(ctx, nil, must(client.DraftClaim("claimed", nil, me, servers)))), nil)
		reader := records.NewReader(c)
		for _, name := range []string{"edited", "claimed"} {
			if got := must(reader.Lookup(ctx, name)); len(got) != 1 {
				t.Errorf("%s has the records %v", name, got)
			}
		}

		must(c.Release(ctx, host, key))
		if _, err := c.Complete(ctx, nil, must(client.DraftClaim("late", nil, me, servers))); !errors.As(err, new(*client.RefusedError)) {
			t.Errorf("a server in a name with no owner gives %v", err)
		}
		thief := record.GenerateKey()
		must(c.Claim(ctx, "host", record.Sole(thief.Public()), []byte("ns A 203.0.113.66"), thief))
		for _, name := range []string{"bare", "edited", "claimed"} {
			if got := must(reader.Lookup(ctx, name)); len(got) != 0 {
				t.Errorf("the thief has the delegation %v", got)
			}
		}
	})
}

func TestADraftWithAnExtensionOfItsOwnIsPinnedToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, c, key := t.Context(), inproc.StartSimulated(t, inproc.Options{}).Client(), record.GenerateKey()
		me := record.Sole(key.Public())
		for _, host := range []string{"one", "two"} {
			must(c.Claim(ctx, host, me, nil, key))
		}
		expect := func(saved *client.Outcome, servers int) *record.Record {
			r := saved.Certified.Record
			if got := must(records.NewReader(c).Lookup(ctx, r.Name)); len(got) != servers || r.Extensions.Get(7) == nil {
				t.Errorf("version %d has the records %v, and the extensions %v", r.Version, got, r.Extensions)
			}
			return r
		}

		draft := must(client.DraftClaim("shop", nil, me, []byte("@ NS ns.one.ark.")))
		draft.Extensions = draft.Extensions.With(7, []byte("claimed"))
		shop := expect(must(c.Save(ctx, must(must(c.Complete(ctx, nil, draft)).Sign(c.Verifier().ID(), nil, key)))), 1)

		draft = must(client.DraftSet(shop, []byte("@ NS ns.one.ark.\n@ NS ns.two.ark.")))
		draft.Extensions = draft.Extensions.With(7, []byte("changed"))
		shop = expect(must(c.SignAndSave(ctx, shop, draft, key)), 2)

		draft = must(client.DraftSet(shop, shop.Data))
		draft.Extensions = record.Extensions{{Tag: 7, Value: []byte("in place of all")}}
		expect(must(c.SignAndSave(ctx, shop, draft, key)), 2)
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestAVerifierDoesNotDependOnTheDNSLibrary(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", "../client", "../cert", "../record", "../roster", "../seal").CombinedOutput()
	if err != nil || strings.Contains(string(out), "miekg/dns") || !strings.Contains(string(out), "ark/cert") {
		t.Errorf("%v:\n%s", err, out)
	}
}
