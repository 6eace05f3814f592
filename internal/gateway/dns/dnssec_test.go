package dns

import (
	"fmt"
	"testing"
	"time"

	"github.com/miekg/dns"
)

func addressOf(host int) []dns.RR {
	return []dns.RR{must(dns.NewRR(fmt.Sprintf("h%d.ark. 60 A 192.0.2.1", host)))}
}

func TestASignatureCanBeReplayedForFiveMinutesAtMost(t *testing.T) {
	s := newSigner(newKey(t))
	for second := range 600 {
		now := time.Unix(1_800_000_000+int64(second), 0)
		sig := s.sign(addressOf(second%7), now)
		if sig.ValidityPeriod(now.Add(5*time.Minute + time.Second)) {
			t.Fatalf("at %v the signature is %v", now, sig)
		}
		if !sig.ValidityPeriod(now.Add(3*time.Minute)) || !sig.ValidityPeriod(now.Add(-20*time.Minute)) {
			t.Fatalf("at %v a validator whose clock is 3 minutes ahead or 20 behind refuses %v", now, sig)
		}
	}
}

func TestSignaturesAreUsedAgainAndNotAllRenewedAtOnce(t *testing.T) {
	const hosts, step = 600, 10 * time.Second
	s, last := newSigner(newKey(t)), make([]string, hosts)
	for elapsed := time.Duration(0); elapsed <= signingPeriod; elapsed += step {
		renewed := 0
		for host := range last {
			if sig := s.sign(addressOf(host), time.Unix(1_800_000_000, 0).Add(elapsed)).Signature; sig != last[host] {
				last[host], renewed = sig, renewed+1
			}
		}
		if even := hosts / int(signingPeriod/step); elapsed > 0 && renewed > 2*even {
			t.Errorf("%d of %d signatures were renewed in the %v before %v", renewed, hosts, step, elapsed)
		}
	}
}
