package executor

// A throttle bounds the blocks that have work in the background.
//
// The lanes' windows can hold many seconds of a slow operator's work. If it began all those blocks at once, each step of
// the first would wait behind a step of all the others, and so would the write that stores its endorsement. Claims would
// be finished in lumps, many seconds apart. So a step that takes long sets the bound just below the steps that are
// under way, and a quick one raises it by one. It never binds an operator with cores to spare.
type throttle struct {
	busy int // how many steps are in the background
	cut  int // how far the bound is below mostAtOnce
}

// The bound stays between these. The least lets a slow operator keep all its cores busy.
const leastAtOnce, mostAtOnce = 8, 128

// openOldest takes the oldest blocks a step further, as many as the throttle allows.
func (ex *Executor) openOldest() {
	for _, j := range ex.jobs {
		if ex.throttle.busy >= mostAtOnce-ex.throttle.cut {
			return
		}
		ex.open(j)
	}
}

// work is Session.Background for one step in opening a block.
func (ex *Executor) work(step func() error, then func()) {
	sess, t, began := ex.session, &ex.throttle, ex.session.Now
	t.busy++
	sess.Background(step, func() {
		if sess.Now > began+2*sess.FetchAfter {
			t.cut = min(max(t.cut, mostAtOnce-t.busy)+1, mostAtOnce-leastAtOnce)
		} else {
			t.cut = max(t.cut-1, 0)
		}
		t.busy--
		then()
	})
}
