package fitness

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

const (
	// spell is how long all cores are kept busy with one kind of work. An operator that is running shares them meanwhile, so all
	// three spells together are shorter than its patience with a leader.
	spell = 300 * time.Millisecond
	// sampleClaims is how many claims are worked on at a time, which is how many the fold verifies together.
	sampleClaims = 128
)

// A Processor is what all of this process's cores can do of each kind of work, when they do nothing else.
type Processor struct {
	Cores int  `json:"cores"`
	Work  Work `json:"per_s"`
}

// coresFor returns how many cores like these the needs would keep busy.
func (p Processor) coresFor(n Needs) float64 {
	share := n.Work.Signatures/p.Work.Signatures + n.Work.Openings/p.Work.Openings + n.Work.Exchanges/p.Work.Exchanges
	return float64(p.Cores) * share * (1 + n.OtherWork)
}

// MeasureProcessor runs an operator's own code on claims that it makes up, for a roster of some size.
func MeasureProcessor(size roster.Size) (Processor, error) {
	s, err := newSample(size)
	if err != nil {
		return Processor{}, err
	}
	return Processor{runtime.GOMAXPROCS(0), Work{onAllCores(s.verify), onAllCores(s.open), onAllCores(s.exchange)}}, nil
}

// onAllCores returns how many claims a second are dealt with, by a job that deals with sampleClaims of them.
func onAllCores[Result any](job func() Result) float64 {
	var jobs atomic.Int64
	var workers sync.WaitGroup
	began := time.Now()
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for more := true; more; more = time.Since(began) < spell {
				job()
				jobs.Add(1)
			}
		})
	}
	workers.Wait()
	return float64(jobs.Load()*sampleClaims) / time.Since(began).Seconds()
}

// A sample is a registry that exists only here, with claims for the operator in seat 0 to work on.
type sample struct {
	registry record.Digest
	roster   *roster.Roster
	keys     []record.PrivateKey
	opener   *seal.Opener

	claims     []*record.Record
	regulars   []seal.Envelope // all from one claimant
	peerShares [][]seal.Share  // of those, by envelope and then seat
	strangers  []seal.Envelope // each from another
}

func newSample(size roster.Size) (s *sample, err error) {
	s = new(sample)
	var operators []roster.Operator
	for range int(size) {
		key := record.GenerateKey()
		s.keys = append(s.keys, key)
		operators = append(operators, roster.Operator{
			Key: key.Public(), SealingKey: roster.SealingKeyOf(key), OfflineKey: record.GenerateKey().Public(), Addrs: []string{""},
		})
	}
	s.roster, err = roster.New("sample", operators)
	if err != nil {
		return nil, err
	}
	s.opener = s.openerAt(0)
	regular := seal.NewSealer(s.registry, s.roster)
	for i := range sampleClaims {
		owner := record.GenerateKey()
		content := record.Content{Name: fmt.Sprintf("sample-%d.ark", i), Version: 1, Owner: record.Sole(owner.Public()), Data: make([]byte, 128)}
		claim, err := content.Sign(s.registry, nil, owner)
		if err != nil {
			return nil, err
		}
		s.claims, s.regulars = append(s.claims, claim), append(s.regulars, regular.Seal(claim))
		s.strangers = append(s.strangers, seal.NewSealer(s.registry, s.roster).Seal(claim))
	}
	s.peerShares = make([][]seal.Share, sampleClaims)
	for seat := range size.OneHonest() {
		opener := s.openerAt(seat)
		for i, e := range s.regulars {
			share, _ := opener.Share(e)
			s.peerShares[i] = append(s.peerShares[i], share)
		}
	}
	s.regulars = seal.Slips(seal.Hash(s.regulars...), 0)
	return s, nil
}

func (s *sample) openerAt(seat int) *seal.Opener {
	return seal.NewOpener(s.registry, s.roster, 0, seat, s.keys[seat])
}

func (s *sample) verify() []error { return record.VerifyClaims(s.registry, s.claims) }

func (s *sample) open() []*record.Record {
	openings := make([]seal.Opening, len(s.regulars))
	for i, e := range s.regulars {
		s.opener.Share(e)
		openings[i] = s.opener.Begin(e)
		for seat, share := range s.peerShares[i] {
			openings[i].Offer(seat, share)
		}
	}
	return s.opener.Open(openings)
}

// exchange takes a new Opener each time, since one remembers the claimants that it has seen.
func (s *sample) exchange() (good []bool) {
	opener := s.openerAt(0)
	for _, e := range s.strangers {
		_, isGood := opener.Share(e)
		good = append(good, isGood)
	}
	return good
}
