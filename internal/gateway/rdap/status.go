package rdap

import (
	"slices"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// eppStatuses has the words of RFC 8056 for the statuses that a registrar can set.
var eppStatuses = map[string]string{
	"clientDeleteProhibited":   "client delete prohibited",
	"clientHold":               "client hold",
	"clientRenewProhibited":    "client renew prohibited",
	"clientTransferProhibited": "client transfer prohibited",
	"clientUpdateProhibited":   "client update prohibited",
}

// statuses returns the locks and the hold that a name's registrar has noted, and whether the name is in DNS.
func statuses(r *record.Record, served *zone.Served) (words []string) {
	noted := handover.Statuses(r.Memo)
	if in := served.Inclusion; in != nil && in.InForce && handover.IsPlanOf(in.Record.Name, r.Name) {
		noted = handover.Statuses(in.Record.Memo)
	}
	isDelegated := len(served.Records.Set(r.Name+".", dns.TypeNS)) > 0
	for _, status := range noted {
		hasEnded := status == "clientHold" && isDelegated // Another program has published name servers.
		if word := eppStatuses[status]; word != "" && !hasEnded {
			words = append(words, word)
		}
	}
	if len(served.Records) == 0 {
		words = append(words, "inactive")
	} else if words == nil { // This is EPP's "ok", which stands beside no other status.
		words = []string{"active"}
	}
	slices.Sort(words)
	return slices.Compact(words)
}
