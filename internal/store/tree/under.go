package tree

import "github.com/ark-registry/ark/record"

// Under returns the first entries, up to so many and in order, of the names that share their first depth bits with name.
func (t *Tree) Under(name record.NameHash, depth, most int) (found []Entry, err error) {
	wanted, with := branchOf(name, depth), readers.Get().(*reader)
	defer readers.Put(with)
	var visit func(p *part, r ref, b branch)
	visit = func(p *part, r ref, b branch) {
		switch {
		case err != nil || len(found) == most || !wanted.holds(&b.first) && !b.holds(&wanted.first):
		case r > 0:
			visit(p, p.fork(r)[0], b.child(0))
			visit(p, p.fork(r)[1], b.child(1))
		default:
			var entries []Entry
			entries, err = p.bucket(with, r, &b)
			for i := 0; i < len(entries) && len(found) < most; i++ {
				if wanted.holds(&entries[i].Slot.Name) {
					found = append(found, entries[i])
				}
			}
		}
	}
	for i := range t.parts {
		visit(&t.parts[i], t.parts[i].root, wholePart(i))
	}
	return found, err
}
