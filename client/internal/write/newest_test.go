package write

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
)

// hand-in-skips-the-newest-after-a-reboot. Seat 0 has rejoined, and has signed all but the last writes. Seats 9 to 12
// lie, and number their batches backwards.
func TestTheLastCertificatesComeFirstWhoeverHasSignedThem(t *testing.T) {
	const count, last = 1000, 10
	var all []*cert.Certified
	for i := range uint64(count) {
		seats, q := []int{0, 1, 2, 3, 4, 9, 10, 11, 12}, new(cert.Quorum)
		if i >= count-last {
			seats = []int{1, 2, 3, 4, 5, 9, 10, 11, 12}
		}
		for _, seat := range seats {
			h := &cert.Header{Roster: 1, Seat: seat, Number: i}
			if seat == 0 {
				h.Number += cert.Life(3).Start()
			} else if seat >= 9 {
				h.Number = count - i
			}
			q.Members = append(q.Members, cert.Member{Header: h})
		}
		all = append(all, &cert.Certified{Certificate: q})
	}
	want := slices.Clone(all[count-last:])
	rand.New(rand.NewPCG(1, 1)).Shuffle(count, func(i, j int) { all[i], all[j] = all[j], all[i] })
	for _, c := range want {
		if at := slices.Index(newestFirst(all), c); at >= 2*last {
			t.Errorf("one of the last %d comes at place %d", last, at)
		}
	}
}
