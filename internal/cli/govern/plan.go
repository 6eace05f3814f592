package govern

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/own"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A plan is the file that describes a rescue. It goes from the server that worked it out to the offline keys, and on to
// every operator.
type plan struct {
	Format     string                      `json:"format"`
	Registry   record.Digest               `json:"registry"`
	Accounts   []rescue.Account            `json:"shards"`
	Signatures map[record.PublicKey][]byte `json:"signatures"`
	Changes    [][]byte                    `json:"roster_changes"` // all since the genesis
	Unsigned   []byte                      `json:"rescue"`
	Carried    [][][]byte                  `json:"carried"` // records, by shard
	// Draft is the record of a change of roster that may have been saved, but whose certificate is lost. The rescue
	// makes that change itself.
	Draft []byte `json:"draft,omitempty"`

	verifier      *cert.Verifier
	change        *cert.Certified
	before, after *roster.Roster
}

// The two formats have one layout. A release that knows only the first would ignore the debts in a plan, and so must refuse it.
const planFormat, firstPlanFormat = "ark/rescue/2", "ark/rescue/1"

func newPlan(v *cert.Verifier, made *rescue.Plan) *plan {
	change := &cert.Certified{Record: made.Roster.Record, Rescue: &cert.Rescue{Restarts: made.Restarts}}
	p := &plan{
		Format: planFormat, Registry: v.ID(), Accounts: made.Accounts, Signatures: map[record.PublicKey][]byte{},
		Unsigned: codec.Append(nil, change), Carried: make([][][]byte, v.Shards()),
		verifier: v, change: change, before: v.Roster(), after: made.Roster,
	}
	if made.Draft != nil {
		p.Draft = made.Draft.Bytes()
	}
	for _, earlier := range v.Changes(0) {
		p.Changes = append(p.Changes, codec.Append(nil, earlier))
	}
	for shard, records := range made.Carried {
		for _, r := range records {
			p.Carried[shard] = append(p.Carried[shard], r.Bytes())
		}
	}
	return p
}

// open parses and checks the plan, and moves v on to the roster before it.
func (p *plan) open(v *cert.Verifier) (err error) {
	if p.Registry != v.ID() {
		return fmt.Errorf("it is for registry %.16s, not %.16s", p.Registry, v.ID())
	}
	for _, raw := range p.Changes {
		earlier := new(cert.Certified)
		if err := earlier.UnmarshalBinary(raw); err != nil {
			return err
		}
		if err := v.Follow(earlier); err != nil {
			return err
		}
	}
	p.verifier, p.before, p.change = v, v.Roster(), new(cert.Certified)
	if err := p.change.UnmarshalBinary(p.Unsigned); err != nil {
		return err
	}
	if r := p.change.Rescue; r == nil || len(r.Restarts) != v.Shards() || len(p.Accounts) != v.Shards() || len(p.Carried) != v.Shards() || p.Signatures == nil {
		return errors.New("a part of it is missing")
	}
	p.after, err = p.before.SuccessorInRescue(p.change.Record)
	if err != nil {
		return fmt.Errorf("it does not follow roster %d, the newest known here: %w", p.before.Version(), err)
	}
	for key, signature := range p.Signatures {
		if !slices.Contains(p.before.Record.Owner.Keys, key) || len(signature) != len(record.Signature{}) || !key.Verify(p.message(), (*record.Signature)(signature)) {
			return fmt.Errorf("the signature of %v is bad", key)
		}
	}
	return nil
}

// readPlans reads copies of one plan, and pools their signatures. The signatures do not cover the list of halts, to
// which a liar may have added in its copy. So only the halts that every copy has are kept.
func readPlans(v *cert.Verifier, paths ...string) (pooled *plan, _ error) {
	for _, path := range paths {
		p := new(plan)
		if err := files.ReadLargeJSON(path, p, maxRescueFile); err != nil {
			return nil, err
		}
		if err := shell.CheckFormat(path, p.Format, planFormat); err != nil && p.Format != firstPlanFormat {
			return nil, err
		}
		if err := p.open(v); err != nil {
			return nil, exit.Errorf(exit.Invalid, "%s: %w", path, err)
		}
		if pooled == nil {
			pooled = p
		} else if !bytes.Equal(p.message(), pooled.message()) || !reflect.DeepEqual(p.Carried, pooled.Carried) {
			return nil, exit.Errorf(exit.Usage, "%s and %s are different plans", paths[0], path)
		}
		maps.Copy(pooled.Signatures, p.Signatures)
		for shard, account := range p.Accounts {
			maps.DeleteFunc(pooled.Accounts[shard].Halts, func(code string, _ int) bool {
				_, shared := account.Halts[code]
				return !shared
			})
		}
	}
	return pooled, nil
}

func (p *plan) message() []byte { return p.change.Rescue.Message(p.Registry, p.change.Record) }

// fingerprint returns a hash of the plan, which the parties compare by another channel.
func (p *plan) fingerprint() record.Digest { return sha256.Sum256(p.message()) }

// draftMade returns the fingerprint of the draft whose change the plan makes, or "". It checks that the plan really
// makes it, since the signatures do not cover Draft.
func (p *plan) draftMade() string {
	draft, err := record.Parse(p.Draft)
	if err != nil || !rescue.Makes(p.before, p.after, draft) {
		return ""
	}
	return own.DraftFingerprint(p.Registry, draft).String()
}

// checkSigner returns an error unless the plan was made from the present halt of an offline key's party, in every
// shard. Otherwise the key could sign the plan of an earlier rescue that was called off. An offline machine can tell
// the two apart only by the codes that the party has brought from its server. The error does not show the plan's own
// codes, since a party that copied those would check nothing.
func (p *plan) checkSigner(key record.PublicKey, codes []string) error {
	seat := slices.Index(p.before.Record.Owner.Keys, key)
	if seat < 0 {
		return exit.Errorf(exit.Refused, "%v is not an offline key of roster %d", key.Checksummed(), p.before.Version())
	}
	if slices.ContainsFunc(p.Accounts, func(account rescue.Account) bool { return !account.Surveyed.Has(seat) }) {
		return exit.Errorf(exit.Refused, "the plan lacks a survey of %s, so it may give up what your disks hold. Halt every shard, and make the plan again.",
			shell.OneLine(p.before.Operators[seat].Name))
	}
	jointly := p.shardsOfJointCodes(seat, codes)
	for shard, account := range p.Accounts {
		isOwn := func(code string) bool {
			giver, known := account.Halts[strings.ToLower(code)]
			return known && giver == seat
		}
		if !slices.ContainsFunc(codes, isOwn) && !slices.Contains(jointly, shard) {
			return exit.Errorf(exit.Refused, "no --halt-code is that of the survey which the plan has from %s for shard %d. The plan may be from an earlier halt, "+
				"and give up all writes since.\nGive the code that \"ark rescue halt\" has just shown on each machine. If you have, make the plan again from the new surveys.",
				shell.OneLine(p.before.Operators[seat].Name), shard)
		}
	}
	return nil
}

// follow has the plan's verifier follow the rescue, if there are signatures enough.
func (p *plan) follow() error {
	offline := p.before.Record.Owner
	var shares []record.OwnerSignature
	for seat, key := range offline.Keys {
		if signature, ok := p.Signatures[key]; ok {
			shares = append(shares, record.OwnerSignature{Key: seat, Signature: record.Signature(signature)})
		}
	}
	if len(shares) < offline.Threshold {
		return exit.Errorf(exit.Refused, "the plan has %d of the %d signatures needed. Have more keys sign it, and name all the signed copies.", len(shares), offline.Threshold)
	}
	p.change.Rescue.Shares = shares[:offline.Threshold]
	return p.verifier.Follow(p.change)
}

func (p *plan) records(shard int) (records []*record.Record, _ error) {
	for _, raw := range p.Carried[shard] {
		r, err := record.Parse(raw)
		if err != nil {
			return nil, err
		}
		records = append(records, r)
	}
	return records, nil
}

func (a *App) reportPlan(p *plan, path string) {
	have, need := len(p.Signatures), p.before.Size().Quorum()
	result := map[string]any{
		"file": path, "fingerprint": p.fingerprint(), "roster": p.after.Version(), "from_checkpoints": shell.KeptCheckpoints(p.change),
		"shards": p.Accounts, "signatures": have, "needed": need,
	}
	a.Report(result, func() {
		a.Printf("Plan of a rescue that makes roster %d, in %s.", p.after.Version(), path)
		a.PrintRosterChange(p.before, p.after)
		for shard, account := range p.Accounts {
			a.printAccount(p.after, p.change.Rescue.Restarts[shard], account)
		}
		a.Printf("Every certificate that owners hold will need \"ark renew\".")
		a.Field("fingerprint", p.fingerprint())
		a.Field("signatures", fmt.Sprintf("%d of the %d needed", have, need))
		if have == 0 {
			a.Printf("Next, compare the fingerprint with every other party's. Then, offline: ark rescue sign %s --key FILE --halt-code CODE", path)
		} else {
			a.Printf("Next, with %d signatures among them: ark rescue apply SIGNED-COPIES... --config FILE", need)
		}
	})
}

func (a *App) printAccount(r *roster.Roster, restart cert.Restart, account rescue.Account) {
	list := func(seats roster.Set) string { return shell.OneLine(strings.Join(shell.OperatorNames(r, seats), ", ")) }
	a.Printf("Shard %d keeps all up to checkpoint %d, and restarts with %d names.", restart.Checkpoint.Shard, restart.From, restart.Checkpoint.Names)
	a.Field("carries over", fmt.Sprintf("%d later writes that are proven, and %d on a party's word", account.Certified, account.Unproven))
	a.Field("gives up", fmt.Sprintf("%d that the surveys show", len(account.GivenUp)))
	for _, loss := range account.GivenUp {
		a.Field("", shell.OneLine(fmt.Sprintf("%s version %d: %s", loss.Name, loss.Version, loss.Why)))
	}
	a.Field("and any", "later write that no survey proves. An owner's certificate saves one: see --certificate")
	for _, checkpoint := range account.PassedOver {
		a.Field("PASSES OVER", shell.OneLine(checkpoint))
	}
	a.Field("with a log", list(account.Remembered))
	a.Field("without", list(account.Surveyed&^account.Remembered))
	a.Field("no survey", list(^account.Surveyed))
	if account.Lost != 0 {
		a.Field("LOST", list(account.Lost)+", by your word: whatever only their disks hold is given up, and cannot be listed")
	}
	if account.Remembered.Len() < r.Size().OneHonest() {
		a.Field("WARNING", fmt.Sprintf("those with a log could all be liars, and checkpoint %d any old one. Do not sign until you know it to be", restart.From))
		a.Field("", "the last, from your own disk, mirror or metrics, and have a survey from every party that says it has a disk")
	}
}
