package web_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/zone"
)

// soundText returns records whose lines depend on each other, by directives and inherited hosts.
func soundText(random *rand.Rand) (text string) {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	for range random.IntN(6) {
		record := pick("@", "", "", "www", "a.www", "*", "*.www", "_443._tcp", "sub", "www.shop.ark.") + pick(" ", " ", " 60 ", " 1h IN ") + pick(
			"A 192.0.2.1", "A 192.0.2.2", "CNAME mail", "CNAME @", "NS ns.example.net.", "NS ns.gone.ark.", "MX ( 10 ; best\n mail )", `TXT "a; (b)"`,
			"DS 1 13 2 "+strings.Repeat("ab", 32), "TLSA 3 1 1 "+strings.Repeat("ab", 32))
		text += pick(record, record, record, record, pick("$TTL 90", "$ORIGIN www", "; note")) + pick("\n", "\n", "\r\n")
	}
	return strings.TrimSuffix(text, pick("", "\n"))
}

func TestThePageCopiesRecordsSoThatGatewaysServeTheSame(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		dnstest.Lacks(t, "node")
	}
	const lapsed = "ns.gone.ark."
	random, pairs := rand.New(rand.NewPCG(7, 9)), make([][2]string, 5000)
	for i := range pairs {
		pairs[i] = [2]string{soundText(random), soundText(random)}
	}
	node := exec.Command("node", "--input-type=module", "-e", `import { json } from 'node:stream/consumers';
		import { mergeTexts } from '../../../js/page/lines.js'; import * as copy from '../../../js/page/copy.js';
		const merged = (own, text) => mergeTexts('shop.ark', own, text, ['`+lapsed+`']);
		const orNull = (make) => { try { return make(); } catch { return null; } };
		console.log(JSON.stringify((await json(process.stdin)).map(([own, text]) => [
			...[(...all) => copy.withManagersRecords(...all).text, copy.textForSuccessor].map((make) => orNull(() => make(merged(own, text), own, { name: 'plan.ark', data: Buffer.from(text) }))),
			copy.textForFirstManager(merged(own, ''), own),
			orNull(() => copy.withManagersRecords(merged(own, text), own, { name: 'plan.ark', data: Buffer.from(text) }).skipped[0])])));`)
	node.Stdin = bytes.NewReader(quote(pairs))
	var copies [][4]*string
	must(0, json.Unmarshal(must(node.Output()), &copies))
	served := func(own, included string, lapsed ...string) (lines []string) {
		for _, rr := range zone.Serve("shop.ark", []byte(own), []byte(included), lapsed...).Records {
			// A guard only has to exist, so its copy takes the usual TTL. Name servers no longer share that of one which has lapsed.
			if strings.HasSuffix(rr.String(), `""`) || rr.Header().Rrtype == dns.TypeNS {
				rr.Header().Ttl = 0
			}
			lines = append(lines, rr.String())
		}
		slices.Sort(lines)
		return lines
	}
	// A dismissal may add guards, but none that takes a host's addresses or keys away.
	visits := func(own, included string, lapsed ...string) (lines []string) {
		site := zone.Serve("shop.ark", []byte(own), []byte(included), lapsed...)
		for _, label := range []string{"", "www.", "a.www.", "b.www.", "sub.", "mail.", "other."} {
			host := label + "shop.ark."
			source, _ := site.Records.Source(host, "shop.ark.")
			if addresses := site.Records.Addresses(source); len(addresses) > 0 {
				lines = append(lines, fmt.Sprint(host, len(addresses), len(site.Keys(host, 443).Pins)))
			}
		}
		return lines
	}
	refused := 0
	for i, made := range copies {
		own, included := pairs[i][0], pairs[i][1]
		compare := func(what string, want, got []string, text string) {
			if !slices.Equal(got, want) {
				t.Fatalf("%q includes %q. After %s, with %q, gateways serve\n%q, want\n%q", own, included, what, text, got, want)
			}
		}
		if made[0] == nil || made[1] == nil {
			refused++
			t.Logf("%q includes %q, which is not copied", own, included)
			continue
		}
		var stillLapsed []string // A line that is copied is tied to its server's present holder.
		if strings.Contains(own, lapsed) {
			stillLapsed = []string{lapsed}
		}
		if !strings.Contains(included, "$ORIGIN") {
			compare("a dismissal", served(own, included, lapsed), served(*made[0], "", stillLapsed...), *made[0])
		} else if made[3] == nil { // The page may leave out the records that follow one, if it says so.
			compare("a dismissal", visits(own, included, lapsed), visits(*made[0], "", stillLapsed...), *made[0])
			compare("a dismissal", served(own, included, lapsed), slices.DeleteFunc(served(*made[0], "", stillLapsed...), func(line string) bool {
				isGuard := strings.HasSuffix(line, `""`) || strings.HasSuffix(line, "255 0 0 00")
				return isGuard && !slices.Contains(served(own, included, lapsed), line)
			}), *made[0])
		}
		compare("a recovery", served(own, included, lapsed), served(own, *made[1], stillLapsed...), *made[1])
		if made[2] != nil {
			compare("a protection", served(own, "", lapsed), served("", *made[2]), *made[2])
		}
	}
	if refused > len(pairs)/100 {
		t.Errorf("the page refuses to copy %d of %d managers' records", refused, len(pairs))
	}
}

// A manager writes lines that the page may read otherwise than gateways do, and pins that the owner's aliases refuse so far.
func TestACopyGivesAManagerNoKeyForAnOwnersHost(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		dnstest.Lacks(t, "node")
	}
	ours, theirs := " TLSA 3 1 1 "+strings.Repeat("aa", 32)+"\n", " TLSA 3 1 1 "+strings.Repeat("bb", 32)+"\n"
	owns := []string{
		"@ A 192.0.2.1\nwww CNAME @\n_443._tcp" + ours,
		"www CNAME app\n_8443._tcp.www" + ours,
		"@ A 192.0.2.1\n_443._tcp" + ours + "www CNAME @\n*.www CNAME app\n",
	}
	lines := []string{
		"app A 192.0.2.2\n", "_443._tcp.app" + theirs, "app" + theirs, "*.www" + theirs, "*" + theirs, "* CNAME app\n", "_443._tcp m5" + theirs,
		"_443._tcp.www SRV none\n", "_443._tcp.www CNAME app\n", "_tcp.www LOC none\n", "app HTTPS none\n", "_443._tcp.www TYPE52 \\# 4 030000bb\n", " CNAME app\n",
	}
	random, pairs := rand.New(rand.NewPCG(3, 5)), make([][2]string, 3000)
	for i := range pairs {
		pairs[i][0] = owns[i%len(owns)]
		for range 1 + random.IntN(4) {
			pairs[i][1] += lines[random.IntN(len(lines))]
		}
	}
	node := exec.Command("node", "--input-type=module", "-e", `import { json } from 'node:stream/consumers'; import { withManagersRecords } from '../../../js/page/copy.js';
		import { mergeTexts } from '../../../js/page/lines.js';
		const copy = (own, text) => { try { return withManagersRecords(mergeTexts('shop.ark', own, text, []), own, { name: 'plan.ark', data: Buffer.from(text) }); } catch { return ''; } };
		console.log(JSON.stringify((await json(process.stdin)).map((pair) => copy(...pair)).map((made) => made.text ?? made)));`)
	node.Stdin = bytes.NewReader(quote(pairs))
	var copies []string
	must(0, json.Unmarshal(must(node.Output()), &copies))
	refused := 0
	for i, text := range copies {
		if text == "" {
			refused++
			continue
		}
		after := zone.Serve("shop.ark", []byte(text), nil)
		for _, host := range []string{"shop.ark.", "www.shop.ark."} {
			isTheirs := func(pin *dns.TLSA) bool { return strings.HasPrefix(pin.Certificate, "bb") }
			isOwners := len(zone.Serve("shop.ark", []byte(pairs[i][0]), nil).Records.Types(host)) > 0
			if isOwners && slices.ContainsFunc(after.Keys(host, 443).Pins, isTheirs) {
				t.Fatalf("%q includes %q. The copy %q gives the manager a key for %s", pairs[i][0], pairs[i][1], text, host)
			}
		}
	}
	if refused > len(pairs)/10 {
		t.Errorf("the page refuses to copy %d of %d managers' records", refused, len(pairs))
	}
}
