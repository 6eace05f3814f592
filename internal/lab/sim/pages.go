package sim

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// mostBackdated is how much earlier than its signing a record may be dated, by docs/security.md.
const mostBackdated = 10 * time.Second

// judgeNewPage examines the last page of a checkpoint that a machine has just added to its ledger.
func (r *referee) judgeNewPage(m *machine, k *cert.CertifiedCheckpoint) {
	date, err := m.ledger.PageTime(k.Pages - 1)
	records, unreadable := m.ledger.Page(k.Pages - 1)
	if err != nil || unreadable != nil || k.Certificate == nil {
		return
	}
	signedUnder := m.verifier.RosterAt(k.Certificate.Members[0].Header.Roster)
	revised := signedUnder != nil && signedUnder.Rules.Revision >= roster.Revision4
	if date != k.Time && (date != 0 || !revised) {
		r.violate("%v has the time %d in the pages of checkpoint %d, which states %d", m, date, k.Number, k.Time)
	}
	for _, x := range records {
		if known := r.records[x.Digest()]; known != nil && revised && date != 0 {
			if early := founded.Add(known.made).Sub(time.UnixMilli(int64(date))); early > mostBackdated {
				r.violate("%v is dated %v before it was signed", x.Slot(), early)
			}
		}
	}
	r.judgeWitness(m, k, records)
}

// judgeWitness demands that a signer of a checkpoint tells readers of all that it adds, whether or not anybody has
// endorsed those records. Otherwise a mirror could pass the checkpoint before it off as fresh.
func (r *referee) judgeWitness(m *machine, k *cert.CertifiedCheckpoint, added []*record.Record) {
	isOwn := func(member cert.Member) bool {
		h := member.Header
		return h.Seat == m.seat && m.batches[place{epoch: h.Epoch, number: h.Number}] == h
	}
	if m.lies || m.node == nil || m.isMisled() || m.onDisk != nil || !slices.ContainsFunc(k.Certificate.Members, isOwn) {
		return
	}
	var ask cert.ShortAsk
	for _, x := range added {
		ask.Names = append(ask.Names, cert.PrefixOf(x.Slot().Name))
	}
	s := m.node.Statement(&cert.Question{Checkpoint: k.Number - 1, Asks: []cert.ShortAsk{ask}})
	for position, x := range added {
		if s != nil && s.Checkpoint < k.Number && s.Exception(0, position) < x.Version {
			r.violate("%v has signed checkpoint %d, and vouches for a version of %s that is older", m, k.Number, x.Name)
		}
	}
}
