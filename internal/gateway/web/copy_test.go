package web_test

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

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
		t.Skip("needs node")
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
			...[copy.withManagersRecords, copy.textForSuccessor].map((make) => orNull(() => make(merged(own, text), own, { name: 'plan.ark', data: Buffer.from(text) }))),
			copy.textForFirstManager(merged(own, ''), own)])));`)
	node.Stdin = bytes.NewReader(quote(pairs))
	var copies [][3]*string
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
		compare("a dismissal", served(own, included, lapsed), served(*made[0], "", stillLapsed...), *made[0])
		compare("a recovery", served(own, included, lapsed), served(own, *made[1], stillLapsed...), *made[1])
		if made[2] != nil {
			compare("a protection", served(own, "", lapsed), served("", *made[2]), *made[2])
		}
	}
	if refused > len(pairs)/100 {
		t.Errorf("the page refuses to copy %d of %d managers' records", refused, len(pairs))
	}
}
