package epp_test

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/record"
)

func TestATransferKeepsADelegationIntoTheManagersName(t *testing.T) {
	r, customer := newRegistrar(t), record.GenerateKey()
	code := must(handover.CodeKey(r.reader.Verifier().ID(), "shop.ark", strongCode))
	must(r.reader.Claim(t.Context(), "hosting.ark", record.Sole(customer.Public()), []byte("@ NS ns.hosting.ark.\n"), customer))
	owner := record.Owner{Threshold: 1, Keys: []record.PublicKey{customer.Public(), code.Public()}}
	must(r.reader.Claim(t.Context(), "shop.ark", owner, []byte("$INCLUDE hosting.ark 1\n"), customer))
	r.want(1000, domain(request, "shop.ark", withCode))
	r.wantServed("shop.ark", "shop.ark. NS ns.hosting.ark.")
	r.want(1000, domain("info", "shop.ark", ""), "status@s=ok")

	must(r.reader.Release(t.Context(), r.record("hosting.ark"), customer))
	r.wantServed("shop.ark")
}

func TestAnInfoWithAWrongPasswordSetsNoCode(t *testing.T) {
	r := newRegistrar(t, func(r *registrar) { r.cfg.ShowCodes = true })
	r.want(1000, domain("create", "shop.ark", ""))
	r.want(2202, domain("info", "shop.ark", withCode))
	r.wantVersion("shop.ark", 1)
}

func TestAServerThatNoCommandCouldAddCanBeHeldAndRemoved(t *testing.T) {
	r := newRegistrar(t)
	must(r.reader.Claim(t.Context(), "shop.ark", record.Sole(r.cfg.Key.Public()), []byte("@ NS nameserver.\n@ NS ns.7.\n"), r.cfg.Key))
	r.want(1000, domain("update", "shop.ark", add(status("clientHold"))))
	r.restart(r.loseDisk)
	r.want(1000, domain("update", "shop.ark", rem(status("clientHold"))))
	r.wantServed("shop.ark", "shop.ark. NS nameserver.", "shop.ark. NS ns.7.")

	r.want(1000, domain("update", "shop.ark", add(servers("a.example.net"))+rem(servers("NameServer."))))
	r.want(1000, domain("update", "shop.ark", rem(hostObjects("ns.7"))))
	r.wantServed("shop.ark", "shop.ark. NS a.example.net.")
	if said := r.want(2005, domain("update", "shop.ark", add(servers("nameserver")))).XML; !strings.Contains(string(said), "full name") {
		t.Errorf("the reply is %s", said)
	}
}
