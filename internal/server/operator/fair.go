package operator

// quantum is the cost that a sender may spend in one turn. It is that of some thirty writes, or of five questions.
const quantum = 512

// A fair is a fair queue: it has a line for each sender, and serves those by deficit round robin (Shreedhar and
// Varghese, 1995). A sender with a long line therefore holds up nobody but itself. The zero fair is empty.
type fair[K comparable, T any] struct {
	senders     map[K]*line[K, T]
	first, last *line[K, T] // those with items, in the order of their turns
	length      int
	spare       []*line[K, T] // empty lines for reuse, since most senders come and go with every item
}

type line[K comparable, T any] struct {
	sender K
	items  []item[T]
	inline [1]item[T]
	credit int
	next   *line[K, T]
}

type item[T any] struct {
	value T
	cost  int
}

// Len counts the items of all senders.
func (f *fair[K, T]) Len() int { return f.length }

// Push adds an item to a sender's queue.
func (f *fair[K, T]) Push(sender K, value T, cost int) {
	l := f.senders[sender]
	if l == nil {
		if f.senders == nil {
			f.senders = map[K]*line[K, T]{}
		}
		l = f.newLine(sender)
		f.senders[sender] = l
		f.enqueue(l)
	}
	l.items = append(l.items, item[T]{value, cost})
	f.length++
}

// Pop removes the item whose turn it is. The fair must not be empty.
func (f *fair[K, T]) Pop() (K, T) {
	for f.first.credit < f.first.items[0].cost {
		l := f.dequeue()
		l.credit += quantum
		f.enqueue(l)
	}
	l := f.first
	l.credit -= l.items[0].cost
	sender, value := l.sender, f.behead(l)
	if len(l.items) == 0 {
		f.retire(f.dequeue())
	}
	return sender, value
}

func (f *fair[K, T]) newLine(sender K) (l *line[K, T]) {
	if last := len(f.spare) - 1; last >= 0 {
		l, f.spare = f.spare[last], f.spare[:last]
	} else {
		l = new(line[K, T])
	}
	l.sender, l.items, l.credit = sender, l.inline[:0], quantum
	return l
}

// retire forgets a sender whose line is empty.
func (f *fair[K, T]) retire(l *line[K, T]) {
	const maxSpare = 256
	delete(f.senders, l.sender)
	if len(f.spare) < maxSpare {
		*l = line[K, T]{}
		f.spare = append(f.spare, l)
	}
}

func (f *fair[K, T]) behead(l *line[K, T]) T {
	value := l.items[0].value
	l.items[0] = item[T]{}
	l.items = l.items[1:]
	f.length--
	return value
}

func (f *fair[K, T]) enqueue(l *line[K, T]) {
	if f.first == nil {
		f.first = l
	} else {
		f.last.next = l
	}
	f.last = l
}

func (f *fair[K, T]) dequeue() *line[K, T] {
	l := f.first
	f.first, l.next = l.next, nil
	return l
}
