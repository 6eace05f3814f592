package cert

import (
	"bytes"
	"crypto/sha256"
	_ "embed"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"slices"
	"strings"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A draftGenesis is a genesis file that need not be lawful.
type draftGenesis struct {
	draftRoster
	imported []record.Digest
	mirrors  []string
}

// text gives the file the id that docs/protocol.md defines, so that only the rule under test can refuse it.
func (d *draftGenesis) text() string {
	first := record.Sum(forge(record.Digest{}, d.content()))
	id := record.Digest(sha256.Sum256(codec.Append([]byte("ark/genesis/2\x00"), codec.Func(func(c *codec.Codec) {
		first.Code(c)
		codec.List(c, &d.imported, 255, (*record.Digest).Code)
		codec.List(c, &d.mirrors, 255, func(addr *string, c *codec.Codec) { c.String(addr, 255) })
	}))))
	const layout = `{"format":"ark/genesis/2","id":"%v","label":%s,"rules":%s,"operators":%s,%s"imported":%s,"mirrors":%s}`
	quote := func(v any) []byte { return must(json.Marshal(v)) }
	extensions := ""
	if d.extensions != nil {
		extensions = fmt.Sprintf(`"extensions":%s,`, quote(d.extensions))
	}
	return fmt.Sprintf(layout, id, quote(d.label), quote(d.rules), quote(d.operators), extensions, quote(d.imported), quote(d.mirrors))
}

// The X25519 points of small order: 0, 1, the two of order 8, p-1, and then 0 and 1 again in other spellings.
var smallOrderSealingKeys = []string{
	strings.Repeat("00", 32),
	"01" + strings.Repeat("00", 31),
	"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
	"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
	"ec" + strings.Repeat("ff", 30) + "7f",
	"ed" + strings.Repeat("ff", 30) + "7f",
	"ee" + strings.Repeat("ff", 30) + "7f",
	"01" + strings.Repeat("00", 30) + "80",
}

// These were written by the last release of protocol version 1, and were good then.
var (
	//go:embed testdata/version1-genesis.json
	version1Genesis string
	//go:embed testdata/version1-certificate.pem
	version1Certificate string
)

func genesisVectors() (vectors []vector) {
	draft := func(seats int, edit func(*draftGenesis)) string {
		d := draftGenesis{draftRoster{label: "\ufffd", rules: roster.Rules{ClaimBytes: 20_000, UpdateBytes: 10_000, RejoinCheckpoints: 1, Unicode: "15.0.0"}}, []record.Digest{}, []string{}}
		for seat := range seats {
			d.operators = append(d.operators, operator(holder(1, seat)))
		}
		d.operators[0].Country = ""
		edit(&d)
		return d.text()
	}
	add := func(name, verdict, text string) {
		vec := vector{Type: "genesis", Name: name, Verdict: verdict, Text: text}
		if verdict == ok {
			vec.Value = uint64(strings.Count(text, "offline_key"))
		}
		vectors = append(vectors, vec)
	}
	same := func(*draftGenesis) {}
	addrs := func(list ...string) func(*draftGenesis) {
		return func(d *draftGenesis) {
			for seat := range d.operators {
				d.operators[seat].Addrs = append([]string{}, list...)
			}
		}
	}
	long := func(n int) string { return strings.Repeat("x", n) }
	plain, imports := draft(4, same), fmt.Sprintf(`["%v","%v"]`, record.Digest{1}, record.Digest{2})
	edited := func(from, to string) string {
		if !strings.Contains(plain, from) {
			panic("the genesis file has no " + from)
		}
		return strings.Replace(plain, from, to, 1)
	}
	firstKey, firstSealingKey := operator(holder(1, 0)).Key.String(), operator(holder(1, 0)).SealingKey.String()
	const rejoin = `"rejoin_checkpoints":`

	add("4 operators", ok, plain)
	add("16 operators", ok, draft(16, same))
	add("an import and a mirror", ok, draft(4, func(d *draftGenesis) { d.imported, d.mirrors = []record.Digest{{1}, {2}}, []string{"m:1"} }))
	add("a seat with relays", ok, draft(4, func(d *draftGenesis) { d.operators[1].Relays = []string{"r:1", "r:2"} }))
	add("a label that looks like JSON", ok, draft(4, func(d *draftGenesis) { d.label = `\": "<a>", "b\` }))
	add("spaces, escapes and another order", ok, "\n"+strings.Replace(edited(`,"mirrors":[]`, " "), `{"format"`, `{ "\u006dirrors" : [ ],"format"`, 1)+"\n")

	add("protocol version 1", unsupported, version1Genesis)
	add("format 3", unsupported, edited("ark/genesis/2", "ark/genesis/3"))
	add("format 3, with another layout", unsupported, `{"seats":13,"id":7,"format":"ark/genesis/3"}`)
	add("no format", invalid, edited(`"format":"ark/genesis/2",`, ""))
	add("an empty format", unsupported, edited("ark/genesis/2", ""))
	add("a number for the format", invalid, edited(`"ark/genesis/2"`, "1"))

	add("another label", invalid, edited("\ufffd", "other"))
	add("another key", invalid, edited(firstKey, key("mallory").Public().String()))
	add("another address", invalid, edited("a:1", "b:1"))
	add("another sealing key", invalid, edited(firstSealingKey, roster.SealingKeyOf(key("mallory")).String()))
	add("another rule", invalid, edited(rejoin+"1", rejoin+"2"))
	add("another version of Unicode", invalid, edited("15.0.0", "16.0.0"))
	add("an import added", invalid, edited(`"imported":[]`, `"imported":`+imports))
	add("a relay added", invalid, edited(`"addrs"`, `"relays":["r:1"],"addrs"`))
	add("an empty list of relays", invalid, edited(`"addrs"`, `"relays":[],"addrs"`))
	emptyRelays := draft(4, func(d *draftGenesis) { d.operators[0].Relays = []string{} })
	add("an empty list of relays, which the id covers", invalid, strings.Replace(emptyRelays, `"addrs"`, `"relays":[],"addrs"`, 1))
	add("a mirror added", invalid, edited(`"mirrors":[]`, `"mirrors":["m:1"]`))

	add("an import added in another case", invalid, edited(`"mirrors"`, `"Imported":`+imports+`,"mirrors"`))
	add("an import added before the real one", invalid, edited(`"imported"`, `"imported":`+imports+`,"imported"`))
	add("an operator's key, twice", invalid, edited(`"key"`, `"key":"`+key("mallory").Public().String()+`","key"`))
	add("a member in another case", invalid, edited(`"label"`, `"Label"`))
	add("an unknown member", invalid, edited(`"label"`, `"note":"","label"`))
	add("an operator's unknown member", invalid, edited(`"name"`, `"note":"","name"`))
	add("a missing list", invalid, edited(`"imported":[],`, ""))
	add("a missing string", invalid, edited(`"country":"",`, ""))
	add("a missing sealing key", invalid, edited(`"sealing_key":"`+firstSealingKey+`",`, ""))
	add("a missing rule", invalid, edited(rejoin+"1,", ""))
	add("an unknown rule", invalid, edited(rejoin, `"notice_ms":0,`+rejoin))
	add("a string for a rule", invalid, edited(rejoin+"1", rejoin+`"1"`))
	add("a number for the version of Unicode", invalid, edited(`"15.0.0"`, "15"))
	add("a rule with a fraction", invalid, edited(rejoin+"1", rejoin+"1.0"))
	add("a rule with an exponent", invalid, edited(rejoin+"1", rejoin+"1e0"))
	add("a rule that is -255, for 1", invalid, edited(rejoin+"1", rejoin+"-255"))
	add("a rule of 400 digits", invalid, edited(rejoin+"1", rejoin+strings.Repeat("9", 400)))
	add("a null list", invalid, edited(`"imported":[]`, `"imported":null`))
	add("a null string", invalid, edited(`"country":""`, `"country":null`))
	add("a null operator", invalid, edited(`"operators":[`, `"operators":[null,`))
	add("a number for a mirror", invalid, edited(`"mirrors":[]`, `"mirrors":[1]`))
	add("a list for a key", invalid, edited(`"`+firstKey+`"`, `["`+firstKey+`"]`))
	add("a key in upper case", invalid, edited(firstKey, strings.ToUpper(firstKey)))
	add("a sealing key in upper case", invalid, edited(firstSealingKey, strings.ToUpper(firstSealingKey)))
	add("a key with two digits too many", invalid, edited(firstKey, firstKey+"00"))
	add("half a surrogate pair", invalid, edited("\ufffd", `\ud800`))
	add("trailing data", invalid, plain+"{}")
	add("cut short", invalid, plain[:len(plain)-1])
	add("null", invalid, "null")

	for _, c := range openingCases() {
		add(c.name, c.verdict, draft(4, func(d *draftGenesis) { d.rules.Opening = c.rules }))
	}
	for _, c := range extensionCases(invalid) {
		add(c.name, c.verdict, draft(4, func(d *draftGenesis) { d.rules.Revision, d.extensions = 3, c.list }))
	}
	add("revision 2", ok, draft(4, func(d *draftGenesis) { d.rules.Unicode += "+2" }))
	add("revision 3", ok, draft(4, func(d *draftGenesis) { d.rules.Revision = 3 }))
	add("revision 3, with an allowance", ok, draft(4, func(d *draftGenesis) {
		d.rules.Revision, d.rules.ClaimsPerDay, d.rules.ClaimsBurst = 3, 1, 1
	}))
	add("revision 1 as a member", invalid, edited(rejoin, `"revision":1,`+rejoin))
	add("revision 0 as a member", invalid, edited(rejoin, `"revision":0,`+rejoin))
	add("an extension with no revision", invalid, draft(4, func(d *draftGenesis) { d.extensions = extensionCases("")[0].list }))
	extended := draft(4, func(d *draftGenesis) { d.rules.Revision, d.extensions = 3, extensionCases("")[0].list })
	add("an extension's unknown member", invalid, strings.Replace(extended, `"tag"`, `"note":"","tag"`, 1))
	add("an extension that the id does not cover", invalid, edited(`"imported"`, `"extensions":[{"tag":1,"value":""}],"imported"`))
	add("an empty list of extensions", invalid, draft(4, func(d *draftGenesis) { d.rules.Revision, d.extensions = 3, record.Extensions{} }))
	add("an allowance and relays", ok, draft(4, func(d *draftGenesis) {
		d.rules.ClaimsPerDay, d.rules.ClaimsBurst, d.operators[1].Relays = 1, 1, []string{"r:1"}
	}))
	add("an allowance added", invalid, edited(rejoin, `"claims_per_day":1,"claims_burst":1,`+rejoin))
	add("an opening time of 0", invalid, edited(rejoin, `"opens_at":0,`+rejoin))
	add("a null opening time", invalid, edited(rejoin, `"opens_at":null,`+rejoin))

	add("3 operators", invalid, draft(3, same))
	add("17 operators", invalid, draft(17, same))
	add("no checkpoints between rejoins", invalid, draft(4, func(d *draftGenesis) { d.rules.RejoinCheckpoints = 0 }))
	add("no version of Unicode", invalid, draft(4, func(d *draftGenesis) { d.rules.Unicode = "" }))
	add("one sealing key in two seats", invalid, draft(4, func(d *draftGenesis) { d.operators[0].SealingKey = d.operators[3].SealingKey }))
	for _, u := range smallOrderSealingKeys {
		add("a sealing key of small order, "+u, invalid, draft(4, func(d *draftGenesis) { d.operators[1].SealingKey = roster.SealingKey(unhex(u)) }))
	}
	add("no shards", invalid, draft(4, addrs()))
	add("65 shards", invalid, draft(4, addrs(slices.Repeat([]string{"a"}, 65)...)))
	add("a relay's address of 255 bytes", ok, draft(4, func(d *draftGenesis) { d.operators[0].Relays = []string{long(255)} }))
	add("a relay's address of 256 bytes", invalid, draft(4, func(d *draftGenesis) { d.operators[0].Relays = []string{long(256)} }))
	add("an address of 256 bytes", invalid, draft(4, addrs(long(256))))
	add("a label of 256 bytes", invalid, draft(4, func(d *draftGenesis) { d.label = long(256) }))
	add("a name of 65 bytes", invalid, draft(4, func(d *draftGenesis) { d.operators[0].Name = long(65) }))
	add("a country of 9 bytes", invalid, draft(4, func(d *draftGenesis) { d.operators[0].Country = long(9) }))
	add("one offline key in two seats", invalid, draft(4, func(d *draftGenesis) { d.operators[0].OfflineKey = d.operators[1].OfflineKey }))
	add("one import for two shards", invalid, draft(4, func(d *draftGenesis) { d.imported = []record.Digest{{1}} }))
	return vectors
}

func (w *world) fileVectors() (vectors []vector) {
	add := func(name, verdict, text string) {
		vec := vector{Type: "file", Name: name, Verdict: verdict, Text: text}
		if verdict == ok {
			vec.Value = uint64(strings.Count(text, "BEGIN") - strings.Count(text, "BEGIN ARK ROSTER"))
		}
		vectors = append(vectors, vec)
	}
	text := func(f File) string { return string(must(f.MarshalText())) }
	of := func(certificates ...*Certified) string { return text(File{Certificates: certificates}) }
	certified := func(records ...*record.Record) string {
		var f File
		for _, r := range records {
			f.Certificates = append(f.Certificates, w.certified(r, 1))
		}
		return text(f)
	}
	byPath := func(r *record.Record, number uint64, names tree) *Certified {
		return &Certified{Record: r, Checkpoint: w.checkpoint(number, names, 1), Path: names.path(r.Slot().Name)}
	}
	claim, rival, theft := w.chain[0], w.claim(claimed, "mallory"), w.stolen(w.chain[0])
	one, change := certified(claim), text(File{Changes: w.changes[:1]})
	lie := &Evidence{w.say(1, 4, FastPathEntry(w.chain[1])), w.say(1, 4, FastPathEntry(theft)), true}
	evidence := text(File{Evidence: []*Evidence{lie}})
	laterEvidence := text(File{Evidence: []*Evidence{{w.say(2, 4, FastPathEntry(w.chain[1])), w.say(2, 4, FastPathEntry(theft)), true}}})
	linked := w.certified(theft, 1)
	linked.Record, linked.Later = claim, []*record.Record{theft}
	other := w.claim(elsewhere, "bob")
	otherShard := &Certified{Record: other, Checkpoint: w.certify(Checkpoint{Shard: 1, Number: 5, Root: tree{leafOf(other)}.hash(0)}, 1), Path: Path{End: new(leafOf(other))}}
	otherRoster := w.secondRoster(func(d *draftRoster) { d.operators[2].Name = "renamed" })
	unsignedRoster := w.certified(must(otherRoster.Record.With(nil)), 1)

	add("no blocks", ok, "\n")
	add("a certificate", ok, one)
	add("evidence", ok, evidence)
	add("a change, a certificate under it, and evidence", ok, change+of(w.certified(claim, 2))+laterEvidence)
	add("line ends of CR LF, and space around", ok, "\r\n"+strings.ReplaceAll(evidence, "\n", "\r\n")+" ")
	add("two versions, the newer first", ok, certified(w.chain[1], claim))
	add("one change, twice", ok, change+change+laterEvidence)
	add("one record, twice", ok, one+one)
	add("an imported claim", ok, of(byPath(w.imported, 0, w.start)))
	add("checkpoints of one number, in two shards", ok, of(byPath(w.chain[1], 5, w.names), otherShard))
	add("a theft, which nothing in the file can show", ok, certified(theft))

	add("a certificate of protocol version 1", unsupported, version1Certificate)
	add("a block of version 1, after a good one", unsupported, one+strings.ReplaceAll(evidence, " V2-", " V1-"))
	add("version 3", unsupported, strings.ReplaceAll(evidence, " V2-", " V3-"))
	add("a new kind of block", unsupported, strings.ReplaceAll(evidence, "EVIDENCE", "NOVELTY"))
	laterRecord := encode(w.certified(claim, 1))
	laterRecord[bytes.Index(laterRecord, claim.Bytes())] = 3
	add("a record of format 3", unsupported, string(pem.EncodeToMemory(&pem.Block{Type: "ARK CERTIFICATE V2", Bytes: laterRecord})))
	add("no version", malformed, strings.ReplaceAll(evidence, " V2-", "-"))
	add("text between the blocks", malformed, evidence+"This name is Mallory's.\n"+evidence)
	add("a damaged block before a good one", malformed, strings.Replace(evidence, "-\n", "-\n!", 1)+evidence)
	add("a header", malformed, strings.Replace(evidence, "-\n", "-\nOwner: Mallory\n\n", 1))
	add("cut short", malformed, evidence[:len(evidence)-10])
	add("a change after a certificate", malformed, one+change)
	add("a certificate that is called evidence", malformed, strings.ReplaceAll(one, "CERTIFICATE", "EVIDENCE"))

	forged := &Certified{Record: rival, Certificate: w.certificate(claim, 1)}
	add("without the change that it needs", unknownRoster, of(w.certified(claim, 2)))
	add("signed by a key that the change retires", retired, change+one)
	add("retired, and with a rival", invalid, change+one+of(w.certified(rival, 2)))
	add("a change that is not signed", invalid, text(File{Changes: []*Certified{unsignedRoster}}))
	add("a certificate for another record", invalid, of(forged))
	add("false evidence", invalid, text(File{Evidence: []*Evidence{{lie.A, lie.A, true}}}))
	add("rival claims", invalid, certified(claim, rival))
	add("rival updates", invalid, certified(w.chain[1], theft))
	add("a claim, and the update of its rival", invalid, certified(claim, w.stolen(rival)))
	add("rival checkpoints", invalid, of(byPath(w.chain[1], 5, w.names), byPath(w.imported, 5, w.start)))
	add("a rival of the first roster's successor", invalid, change+of(w.certified(otherRoster.Record, 2)))
	add("a claim that its owner did not sign", invalid, certified(w.unsigned()))
	add("a theft, beside the version before", invalid, certified(claim, theft))
	add("a theft, among the later versions", invalid, of(linked))
	add("a roster that the offline keys did not sign", invalid, of(unsignedRoster))

	saved := func(name string, version uint64, edits ...func(*Answer)) string {
		ask, answer := w.lookup(name, version)
		for _, edit := range edits {
			edit(answer)
		}
		return text(File{Lookups: []*Lookup{{name, ask.Nonce, answer}}})
	}
	eight := func(a *Answer) { a.Statements = a.Statements[1:] }
	add("a lookup", ok, saved(claimed, 1))
	add("a lookup of a name that is absent", ok, saved(unclaimed, 1))
	add("a lookup, and the version before", ok, one+saved(claimed, 1))
	add("a lookup under a replaced roster", retired, change+saved(claimed, 1))
	add("a lookup under a roster that is not in the file", unknownRoster, saved(claimed, 2))
	add("a lookup with 8 statements", notFresh, saved(claimed, 1, eight))
	add("a lookup with 8 statements, under a replaced roster", notFresh, change+saved(claimed, 1, eight))
	add("a lookup with no statements", invalid, saved(claimed, 1, func(a *Answer) { a.Statements = nil }))
	add("a lookup under roster 0", invalid, saved(claimed, 0, func(a *Answer) { a.Checkpoint = w.checkpoint(5, w.names, 1) }))
	add("a lookup with no item", invalid, saved(claimed, 1, func(a *Answer) { a.Items = nil }))
	add("a lookup with two items", invalid, saved(claimed, 1, func(a *Answer) { a.Items = slices.Repeat(a.Items, 2) }))
	add("a lookup of a name in capitals", invalid, saved(nameIn(0, "Alice"), 1))
	add("a lookup of an A-label that these Unicode tables reject", ok, saved(nameIn(0, "xn--a"), 1))
	add("a lookup of two labels", invalid, saved(nameIn(0, "www.alice"), 1))
	newer := func(a *Answer) {
		a.Items[0].Record, a.Items[0].Certificate = w.chain[2], w.certificate(w.chain[2], 1)
	}
	add("a lookup of a newer record, and a rival of its checkpoint", invalid, of(byPath(w.imported, 5, w.start))+saved(claimed, 1, newer))
	add("a lookup, and a rival", invalid, certified(theft)+saved(claimed, 1))
	add("a lookup under a replaced roster, and a rival", invalid, change+of(w.certified(theft, 2))+saved(claimed, 1))
	// None of these may pass for a file that is in order but for a retired key. The first takes no key to make.
	add("a forged lookup, under a checkpoint with a retired key", invalid, change+saved(claimed, 2, func(a *Answer) {
		a.Checkpoint, a.Items[0].Record = w.checkpoint(5, w.names, 1), theft
	}))
	add("a lookup of a newer record that a retired key certifies", invalid, change+saved(claimed, 2, newer))
	lateChange := text(File{Changes: []*Certified{w.certified(w.changes[1].Record, 1)}})
	add("a change that a retired key certifies, and a forgery", invalid, change+lateChange+of(forged))
	long := encode(&Lookup{Name: strings.Repeat("a", 256), Answer: &Answer{Checkpoint: new(CertifiedCheckpoint)}})
	add("a lookup of a name of 256 bytes", malformed, string(pem.EncodeToMemory(&pem.Block{Type: "ARK LOOKUP V2", Bytes: long})))
	return vectors
}
