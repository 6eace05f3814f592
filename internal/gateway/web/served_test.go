package web_test

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/zone"
)

func TestThePageNamesTheLinesThatOnlyTheMirrorSpeaksFor(t *testing.T) {
	o := newPageOwner(t, "/v1/advice", func(_ http.Handler, w http.ResponseWriter, _ *http.Request) { w.Write([]byte("{}")) })
	o.fill("wanted", "shop")
	o.click("#claim")
	o.outcome("Saved")
	o.click("#switch-view")
	o.fill("data", "www A 192.0.2.1\n@ LOC nowhere\n")
	o.agree("#review-edit", `Only the mirror says that DNS serves them:\s*@ LOC nowhere`)
	o.outcome("Saved.*version 2")
	o.eval(`location.hash = ""`)
	o.lookUp("shop", ".facts", "Only the mirror says")
}

// sampleTexts returns sound records, and sound records with a slip or two.
func sampleTexts(n int) (texts []string) {
	random, digest := rand.New(rand.NewPCG(1, 2)), strings.Repeat("ab", 32)
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	for range n {
		text := ""
		for range 1 + random.IntN(4) {
			record := pick("@", "", "www", "WWW", "a.www", "*", "*.www", "_sip._tcp", "www.shop.ark.") + pick(" ", "\t", " 60 ", " IN ", " 1h IN ", " in 0 ") + pick(
				"A 192.0.2.1", "a 192.0.2.255", "AAAA 2001:db8::1", "CNAME example.net.", "CNAME Mail", "CNAME mail.shop.ark.", "PTR a._b", "NS ns.example.net.", "NS a.www",
				"MX 10 mail", "MX 0 .", "MX mail", "SRV 1 2 65535 @", `TXT "a; (b)" "é\""`, "TXT v=spf1 -all ; note", `TXT "`+strings.Repeat("k", 255)+`"`,
				`CAA 0 issue "ca.example"`, "DS 1 13 2 "+digest, "SSHFP 4 2 "+digest, "TLSA 3 1 1 "+digest, "DNAME example.net.")
			text += pick(record, record, record, record, record, pick("$TTL 60", "$INCLUDE host.ark 1", "$ORIGIN www", "; note", "")) + pick("\n", "\n", "\r\n")
		}
		for range random.IntN(3) {
			at := random.IntN(len(text))
			text = text[:at] + pick(strings.Split("\"\\();.-_*@$#:+ \t\n\r0 9aZ\x00\x7f\u00a0\u212a\u2028\ufeff", "")...) + text[min(at+random.IntN(2), len(text)):]
		}
		texts = append(texts, strings.ToValidUTF8(text, ""))
	}
	return append(texts, strings.Repeat("@ A 192.0.2.1\n", 101))
}

func TestThePageJudgesLinesAsTheGatewaysDo(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		dnstest.Lacks(t, "node")
	}
	texts := sampleTexts(20000)
	node := exec.Command("node", "--input-type=module", "-e", `import { json } from 'node:stream/consumers'; import { judge } from '../../../js/page/served.js';
		console.log(JSON.stringify((await json(process.stdin)).map((text) => judge('shop.ark', text))));`)
	node.Stdin = bytes.NewReader(quote(texts))
	var verdicts []struct {
		Unserved  []struct{ Line int }
		Unchecked []int
	}
	must(0, json.Unmarshal(must(node.Output()), &verdicts))
	passed, faulted := 0, 0
	for i, v := range verdicts {
		err := zone.Check("shop.ark", []byte(texts[i]))
		if len(v.Unserved) > 0 {
			faulted++
		} else if len(v.Unchecked) == 0 {
			passed++
		} else {
			continue
		}
		if (err != nil) != (len(v.Unserved) > 0) {
			t.Errorf("%q: the page finds %v, and the gateways %v", texts[i], v, err)
		}
	}
	if min(passed, faulted) < len(texts)/10 {
		t.Errorf("of %d texts the page passes only %d, and faults %d", len(texts), passed, faulted)
	}
}
