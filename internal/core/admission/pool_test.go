package admission

import "testing"

func TestGreedySourcesLeaveRoomForAModestOne(t *testing.T) {
	const size = 1 << 20
	var p pool
	var holdings []*holding
	for greedy := range 9 {
		for h, taken := p.take(greedy, 100, size); taken; h, taken = p.take(greedy, 100, size) {
			holdings = append(holdings, &h)
		}
	}
	modest, taken := p.take("owner", 100, size)
	if !taken || p.used > size {
		t.Errorf("nine sources hold %d of %d, and leave none", p.used, size)
	}
	for _, h := range append(holdings, &modest, &modest) {
		h.end()
	}
	if p.used != 0 || len(p.held) != 0 {
		t.Errorf("%d is still held, by %d sources", p.used, len(p.held))
	}
}

func TestAMobOf32LeavesAboutAnEighthFree(t *testing.T) {
	const size = 1 << 20
	var p pool
	for before := -1; before < p.used; {
		before = p.used
		for source := range 32 {
			p.take(source, 100, size)
		}
	}
	if free := size - p.used; free < size/9 || free > size/7 {
		t.Errorf("%d of %d are free", free, size)
	}
}
