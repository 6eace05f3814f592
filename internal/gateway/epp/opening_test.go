package epp_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func TestACreateBeforeTheOpeningIsRefusedWithTheTime(t *testing.T) {
	t.Parallel()
	const year2100 = 4_102_444_800
	rules := roster.DefaultRules()
	rules.Opening = roster.Opening{OpensAt: year2100, DrawUntil: year2100, DrawCheckpoints: 1, ClaimsPerDay: 1, ClaimsBurst: 1}
	r := join(t, inproc.Start(t, inproc.Options{Rules: &rules}), "acme")
	if reply := r.want(2306, domain("create", "shop.ark", "<authInfo><pw/></authInfo>")); !strings.Contains(string(reply.XML), "2100-01-01 00:00:00 UTC") {
		t.Errorf("%s", reply.XML)
	}
}

func TestANameThatWasWrittenElsewhereHasTheLedgersDates(t *testing.T) {
	r, key := newRegistrar(t), record.GenerateKey()
	var reply *epptest.Reply
	var first *record.Record
	for began := time.Now(); reply == nil || reply.Get("crDate") == "" || reply.Get("upDate") == ""; { // A registry's first checkpoints may have no time.
		if time.Since(began) > time.Minute {
			t.Fatal("no name gets its dates")
		}
		name := fmt.Sprintf("n%d.ark", time.Now().UnixNano())
		first = must(r.reader.Claim(t.Context(), name, record.Sole(key.Public()), nil, key)).Certified.Record
		must(r.reader.Set(t.Context(), first, []byte("; b"), key))
		for range 50 {
			if reply = r.want(1000, domain("info", name, ""), "crID=", "upID="); reply.Get("upDate") != "" {
				break
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
	var claimed time.Time
	for began := time.Now(); claimed.IsZero() && time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
		dates, _ := r.reader.Dates(t.Context(), first.Slot()) // The reader's server may be behind the gateway's.
		claimed = dates.Claimed
	}
	if created := must(time.Parse(time.RFC3339, reply.Get("crDate"))); !created.Equal(claimed) || time.Since(created).Abs() > time.Hour {
		t.Errorf("the gateway says that the name was created at %v, and the ledger at %v", created, claimed)
	}
}
