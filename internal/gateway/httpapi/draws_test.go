package httpapi

import (
	"net/http"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/limits"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func TestAClaimOverHTTPMeetsTheRulesOfAnOpening(t *testing.T) {
	simulate(t, func(t *testing.T) {
		rules, bell := roster.DefaultRules(), time.Now().Add(5*time.Second)
		rules.Opening = roster.Opening{OpensAt: bell.Unix(), DrawUntil: bell.Unix(), DrawCheckpoints: 60, ClaimsPerDay: 1, ClaimsBurst: 1}
		core := limits.Default()
		core.TickAfter = 600 * time.Millisecond // The window then outlasts every usual timeout.
		c := inproc.StartSimulated(t, inproc.Options{Rules: &rules, Core: &core}).Client()
		g := serve(t, New(c, nil), admit.Default())
		post := func(name string, status int) {
			call(t, g, "POST /v1/claims", sealed(c.Verifier(), newClaim(c.Verifier(), name, record.GenerateKey()), `,"seat":0`), status, new(map[string]any))
		}
		post("early.ark", http.StatusForbidden)
		time.Sleep(time.Until(bell) + 2*time.Second)
		if post("drawn.ark", http.StatusOK); time.Since(bell) < writeTimeout+2*time.Second {
			t.Error("the window took only", time.Since(bell))
		}
		post("one-too-many.ark", http.StatusPaymentRequired)
	})
}
