package admit

const unlimitedFiles = 1 << 30

// mostSockets returns how many connections a server may accept, trusted ones included, if it may have so many files open. The
// rest are for its disk and its own links: an operator that cannot open its next file must stop.
func mostSockets(files int) int { return files - min(files/4, 1024) }
