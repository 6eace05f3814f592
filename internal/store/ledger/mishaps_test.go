package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

// A rescue leaves images of pages that have been given up, and the same names then come again with other records. This mixes that with
// rot, restarts, and images from a backup.
func TestImagesGiveNoWrongAnswerThroughRescuesAndOtherMishaps(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			type moment struct {
				truth, own *faultfs.Memory
				newest     []*record.Record
			}
			random, truth := rand.New(rand.NewPCG(seed, 0)), faultfs.NewMemory()
			m := &imaged{Registry: ledgertest.New(t, 1), t: t, disk: faultfs.NewMemory()}
			m.peer = m.Open(truth)
			l, past := m.open(m.disk), []moment(nil)
			for step := range 20 {
				added := m.Unsigned(len(m.newest), len(m.newest)+1+random.IntN(90), step)
				m.Commit(m.peer, append(m.next(0), added...)...)
				m.newest = append(m.newest, added...)
				m.Must(ledgertest.Copy(l, m.peer, m.peer.Checkpoint()))
				for left := random.IntN(300); left > 0 && l.Tend(); left-- {
				}
				m.wantAll(l)
				past = append(past, moment{truth.Clone(), m.disk.Clone(), slices.Clone(m.newest)})

				at, file := random.IntN(len(past)), imageOf(m.newest[random.IntN(len(m.newest))])
				switch image := m.disk.Contents()[file]; random.IntN(4) {
				case 0:
					truth, m.newest, past = past[at].truth.Clone(), slices.Clone(past[at].newest), past[:at+1]
					m.peer = m.Open(truth)
					m.Must(l.GiveUp(m.peer.Checkpoint().Pages))
				case 1:
					if image != "" {
						m.disk.Flip(file, random.Int64N(int64(len(image))))
					}
				case 2:
					m.disk = m.disk.Clone()
					m.disk.Put(file, past[at].own.Contents()[file])
					l = m.open(m.disk)
				}
				if random.IntN(4) == 0 {
					m.disk = m.disk.Clone()
					l = m.open(m.disk)
				}
			}
		})
	}
}
