package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// leap keeps a restart's number above that of any checkpoint which it gives up: the shard would have had to run on for two
// months. Servers can then go on telling the newer of two checkpoints by its number.
const leap = 10_000_000

// A Plan is a rescue that has yet to be signed.
type Plan struct {
	Roster   *roster.Roster
	Restarts []cert.Restart     // by shard, as are the rest
	Carried  [][]*record.Record // what each restart adds to the checkpoint that is kept
	Accounts []Account
}

// An Account tells the signers what a plan rests on in one shard, and what it gives up.
type Account struct {
	Surveyed   roster.Set `json:"surveyed"`
	Remembered roster.Set `json:"remembered"` // those of them that still had a log
	// Certified and Unproven count the writes that are carried over: those known to have been saved, and those that may have been.
	Certified int    `json:"certified"`
	Unproven  int    `json:"unproven"`
	GivenUp   []Loss `json:"given_up"`
}

// A Loss is a write that may have been saved, and that a plan does not carry over.
type Loss struct {
	Name    string `json:"name"`
	Version uint64 `json:"version"`
	Why     string `json:"why"`
}

func (a *Account) giveUp(r *record.Record, why string) {
	a.GivenUp = append(a.GivenUp, Loss{r.Name, r.Version, why})
}

// noteRosters warns of a change to the roster that was under way. One that v has followed is always carried over.
func (a *Account) noteRosters(v *cert.Verifier, rivals []*record.Record) {
	if slices.ContainsFunc(rivals, func(r *record.Record) bool { return r.Verify(v.ID(), v.Roster().Record) == nil }) {
		a.giveUp(rivals[0], "a change of roster was under way; a client that holds its certificate will refuse this rescue")
	}
}

// Sources are all that a plan is made from. The same sources, in any order, give the same plan.
type Sources struct {
	Surveys []*Survey
	// Certificates are any that owners have handed in.
	Certificates []*cert.Certified
	// Ledgers are data directories, or copies of their ledgers, from anyone. Each shard's newest checkpoint is kept.
	Ledgers []disk.FS
	// Operators are those of the new roster, by seat.
	Operators []roster.Operator
}

// NewPlan works out a rescue. v must have followed the surveys' changes to the roster.
func NewPlan(v *cert.Verifier, from Sources) (*Plan, error) {
	before := v.Roster()
	if followCertificates(v, from); v.Roster() != before {
		from.Operators = rebase(from.Operators, before, v.Roster())
		return NewPlan(v, from)
	}
	next, err := before.Rescue(from.Operators)
	if err != nil {
		return nil, err
	}
	p := &Plan{Roster: next}
	for shard := range v.Shards() {
		if err := p.addShard(v, shard, from); errors.Is(err, errNewerRoster) {
			from.Operators = rebase(from.Operators, before, v.Roster())
			return NewPlan(v, from)
		} else if err != nil {
			return nil, fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return p, nil
}

// followCertificates has v follow the next change of roster, if a survivor or an owner holds its certificate.
func followCertificates(v *cert.Verifier, from Sources) {
	certificates := slices.Clone(from.Certificates)
	for _, s := range from.Surveys {
		certificates = append(certificates, s.Certificates...)
	}
	for _, c := range certificates {
		if c.Record.Name == record.RosterName && c.Rescue == nil {
			_ = v.Follow(c) // A liar must not be able to stop a plan.
		}
	}
}

var errNewerRoster = errors.New("the ledger has a newer roster than any survey")

// followLedger has v follow a change of roster that a ledger proves, and returns errNewerRoster if there is one. Operators store
// the rosters a little after the ledger, so it may be in no survey.
func followLedger(v *cert.Verifier, l *ledger.Ledger) error {
	name := record.HashName(record.RosterName)
	if l.Newest(name).Slot.Version <= v.Roster().Version() {
		return nil
	}
	k, items, err := l.Prove([]record.NameHash{name})
	if err != nil {
		return err
	}
	return cmp.Or(v.Follow(&cert.Certified{Record: items[0].Record, Checkpoint: k, Path: items[0].Path}), errNewerRoster)
}

// rebase returns the operators of a newer roster, but for the seats that wanted has replaced in the older.
func rebase(wanted []roster.Operator, older, newer *roster.Roster) []roster.Operator {
	operators := slices.Clone(newer.Operators)
	for seat := range operators {
		if !reflect.DeepEqual(wanted[seat], older.Operators[seat]) {
			operators[seat] = wanted[seat]
		}
	}
	return operators
}

func (p *Plan) addShard(v *cert.Verifier, shard int, from Sources) error {
	l, err := newestLedger(v, shard, from.Ledgers)
	if err != nil {
		return err
	}
	defer l.Close()
	if err := followLedger(v, l); err != nil {
		return err
	}
	base, t := l.Checkpoint(), newTally(v, shard)
	var account Account
	for _, s := range from.Surveys {
		if s.Shard != shard {
			continue
		}
		if p.isOutgoing(v, s) {
			if err := checkNotAhead(v, s, base, "the outgoing operator"); err != nil {
				return err
			}
			t.addSurvey(s)
			continue
		}
		seat, err := p.checkSurvey(v, s, base)
		if err != nil {
			return err
		}
		account.Surveyed = account.Surveyed.With(seat)
		if s.Remembers {
			account.Remembered = account.Remembered.With(seat)
		}
		t.addSurvey(s)
	}
	// Five of these are honest and have halted, so the old roster can certify nothing more, and vouch for no lookup.
	if have, need := account.Surveyed.Len(), v.Size().Quorum(); have < need {
		return fmt.Errorf("%d operators have halted and given a survey, and %d must", have, need)
	}
	t.addCertificates(from.Certificates)
	carried, err := t.carry(l, &account)
	if err != nil {
		return err
	}
	carried = append(carried, p.missingRosters(v, l)...)
	slices.SortFunc(carried, func(a, b *record.Record) int { return a.Slot().Compare(b.Slot()) })
	update, err := prepare(l, carried)
	if err != nil {
		return err
	}
	p.Restarts = append(p.Restarts, cert.Restart{From: base.Number, Kept: base.Pages, Checkpoint: update.Checkpoint})
	p.Carried, p.Accounts = append(p.Carried, carried), append(p.Accounts, account)
	return nil
}

// isOutgoing reports whether a survey is signed by the key that the last change of roster retired. That key votes until its epoch has
// ended, so its disk may show a saved write. It does not count among those who have halted, nor towards any rank.
func (p *Plan) isOutgoing(v *cert.Verifier, s *Survey) bool {
	before := v.RosterAt(v.Roster().Version() - 1)
	if before == nil || v.LastRescue() == v.Roster().Version() {
		return false
	}
	_, was := before.Seat(s.Operator)
	_, is := v.Roster().Seat(s.Operator)
	_, willBe := p.Roster.Seat(s.Operator)
	return was && !is && !willBe && s.Operator.Verify(s.message(v.ID()), &s.Signature)
}

// checkSurvey returns the seat whose survey it is, under the old roster or the new.
func (p *Plan) checkSurvey(v *cert.Verifier, s *Survey, base *cert.CertifiedCheckpoint) (int, error) {
	seat, seated := v.Roster().Seat(s.Operator)
	if !seated {
		seat, seated = p.Roster.Seat(s.Operator)
	}
	if !seated || !s.Operator.Verify(s.message(v.ID()), &s.Signature) {
		return 0, fmt.Errorf("the survey of %v is not signed by an operator of this registry", s.Operator.Checksummed())
	}
	return seat, checkNotAhead(v, s, base, strconv.Quote(p.Roster.Operators[seat].Name))
}

// checkNotAhead fails if a survey proves that there is a newer checkpoint than the one which the plan would keep.
func checkNotAhead(v *cert.Verifier, s *Survey, base *cert.CertifiedCheckpoint, whose string) error {
	if k := s.Checkpoint; k != nil && k.Number > base.Number && authentic(v.Checkpoint(k, base.Shard)) {
		return fmt.Errorf("%s has checkpoint %d, and the newest sound ledger here has %d: get a copy of its ledger. If it gives none, leave its survey out",
			whose, k.Number, base.Number)
	}
	return nil
}

// missingRosters returns the rosters that a ledger lacks, the new one included, if it is of their shard.
func (p *Plan) missingRosters(v *cert.Verifier, l *ledger.Ledger) (records []*record.Record) {
	name := p.Roster.Record.Slot().Name
	if name.Shard(v.Shards()) != l.Checkpoint().Shard {
		return nil
	}
	for _, change := range v.Changes(l.Newest(name).Slot.Version) {
		records = append(records, change.Record)
	}
	return append(records, p.Roster.Record)
}

// prepare works out the checkpoint at which a ledger restarts.
func prepare(l *ledger.Ledger, carried []*record.Record) (*ledger.Update, error) {
	update, err := l.Prepare(carried)
	if err == nil {
		update.Checkpoint.Number = (update.Checkpoint.Number/leap + 2) * leap
	}
	return update, err
}

// newestLedger opens the sound ledger with a shard's newest checkpoint. Opening checks every page against that, and any
// directory may be a liar's, so those that fail are passed over. checkSurvey notices if one of them mattered.
func newestLedger(v *cert.Verifier, shard int, dirs []disk.FS) (*ledger.Ledger, error) {
	// The roster comes before the number, since retired keys can lead an operator that has lost its disk to sign any checkpoint.
	type age struct{ roster, number uint64 }
	claimed := map[disk.FS]age{} // an empty shard has no checkpoint stored, and counts as 0
	for _, fs := range dirs {
		if k, err := ledger.Stored(fs, v); err == nil && k.Certificate != nil && len(k.Certificate.Members) > 0 {
			claimed[fs] = age{k.Certificate.Members[0].Header.Roster, k.Number}
		} else if err == nil {
			claimed[fs] = age{number: k.Number}
		}
	}
	newestFirst := func(a, b disk.FS) int {
		return cmp.Or(cmp.Compare(claimed[b].roster, claimed[a].roster), cmp.Compare(claimed[b].number, claimed[a].number))
	}
	for _, fs := range slices.SortedFunc(slices.Values(dirs), newestFirst) {
		l, err := ledger.Open(fs, v, shard)
		if err != nil {
			continue
		}
		if k := l.Checkpoint(); k != nil && usable(v, k, shard) {
			return l, nil
		}
		l.Close()
	}
	return nil, errors.New("no ledger here is sound, and has a certified checkpoint from since the last rescue or the genesis")
}

// usable reports whether a rescue may start from a checkpoint. It never undoes an earlier rescue.
func usable(v *cert.Verifier, k *cert.CertifiedCheckpoint, shard int) bool {
	return hasHonestSigner(v, v.Checkpoint(k, shard), k.Certificate) && v.RestartBetween(shard, k.Number, math.MaxUint64) == nil
}

// authentic reports whether all that a verdict has against something is that keys have been retired. The disks may have been
// lost just after a change of roster, and one shard can be stuck while the roster goes on changing in another.
func authentic(verdict error) bool {
	return verdict == nil || errors.Is(verdict, cert.ErrRetired) && !errors.Is(verdict, cert.ErrRescued)
}

// hasHonestSigner reports whether a quorum verifies, or else has more signers that are still seated than can be liars.
func hasHonestSigner(v *cert.Verifier, verdict error, q *cert.Quorum) bool {
	if verdict == nil || !authentic(verdict) {
		return verdict == nil
	}
	seated := slices.DeleteFunc(slices.Clone(q.Members), func(m cert.Member) bool { return v.Unseated(m.Header) })
	return len(seated) >= v.Size().OneHonest()
}
