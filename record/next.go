package record

import "slices"

// After starts the version of a name that follows prev, which is nil if the name has never been claimed. It has copies of prev's
// owner, data, memo and extensions, and in format 2 the right tenure and a random request id. If the name is free, it is a claim
// that still needs an owner. The registry's format is roster.Rules.RecordFormat.
func After(name string, prev *Record, format Format) Content {
	next := Content{Format: format, Name: name, Version: 1}
	if prev != nil {
		next.Format = max(format, prev.Format) // A name never goes back to format 1, whichever roster the writer knows.
		next.Version, next.Prev = prev.Version+1, prev.digest
		next.Owner = Owner{prev.Owner.Threshold, slices.Clone(prev.Owner.Keys)}
		next.Data, next.Memo = slices.Clone(prev.Data), slices.Clone(prev.Memo)
		next.Extensions = slices.Clone(prev.Extensions)
	}
	if next.Format == Format2 {
		next.SetNewRequest(NewRequestID())
		next.Tenure, next.Freed = prev.HeldUnder(), prev.lastFreed()
		if prev.Released() {
			next.Since = prev.ReleasedIn + 1
		}
	}
	return next
}

// Next is After in the format of r, except that a claim of a released name needs the registry's format: one below
// revision 3 takes only format 1, and any other only format 2. That is format 2 unless r comes from InRegistryOf, as
// those of package client do. For a record that is read from a file, call After with the registry's format.
func (r *Record) Next() Content {
	if r.Released() && !r.isUnamended {
		return After(r.Name, r, Format2)
	}
	return After(r.Name, r, r.Format)
}

// InRegistryOf returns the same record, for which Next drafts what a registry of some format takes.
func (r *Record) InRegistryOf(format Format) *Record {
	if r.isUnamended == (format == Format1) {
		return r
	}
	marked := *r
	marked.isUnamended = format == Format1
	return &marked
}

// Give makes t a transfer, which drops the memo, since that was the giver's. If owner is nobody it makes t a release, which drops
// the data and the extensions too.
func (t *Content) Give(owner Owner) {
	t.Owner, t.Memo = owner, nil
	if owner.IsNobody() {
		t.Data, t.Extensions = nil, nil
	}
}
