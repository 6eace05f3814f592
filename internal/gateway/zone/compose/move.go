package compose

import (
	"fmt"

	"github.com/ark-registry/ark/internal/gateway/zone"
)

// Relative returns a text with some records of a name, whose hosts are written relative to it. So another name can hold
// the text, for the first to include.
func Relative(name string, records zone.Records) (text []byte) {
	for _, rr := range records {
		text = fmt.Appendln(text, relativeLine(rr, name+".", name+"."))
	}
	return text
}
