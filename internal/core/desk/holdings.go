package desk

// maxHeld bounds the bytes that the desk holds for all its clients together.
const maxHeld = 96 << 20

// holdings counts what the desk holds for each source. No source may have more than is left for the others, so however many
// take all that they can, there is room for one that asks for less.
type holdings struct {
	of  map[Source]int
	all int
}

// take reports whether a source may hold so many more bytes, and counts them if so.
func (h *holdings) take(source Source, bytes int) bool {
	own := h.of[source] + bytes
	if h.all+bytes+own > maxHeld {
		return false
	}
	if h.of == nil {
		h.of = map[Source]int{}
	}
	h.of[source] = own
	h.all += bytes
	return true
}

func (h *holdings) give(source Source, bytes int) {
	h.all -= bytes
	if own := h.of[source] - bytes; own > 0 {
		h.of[source] = own
	} else {
		delete(h.of, source)
	}
}
