package send

// A schedule is a heap of writes, with the one to look at soonest on top.
type schedule []*write

func (a schedule) Len() int           { return len(a) }
func (a schedule) Less(i, j int) bool { return a[i].wake.Before(a[j].wake) }

func (a schedule) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].index, a[j].index = i, j
}

func (a *schedule) Push(x any) {
	w := x.(*write)
	w.index = len(*a)
	*a = append(*a, w)
}

func (a *schedule) Pop() any {
	last := len(*a) - 1
	w := (*a)[last]
	(*a)[last] = nil
	*a = (*a)[:last]
	return w
}
