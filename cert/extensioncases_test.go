package cert

import (
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

type extensionCase struct {
	name, verdict string
	list          record.Extensions
}

// extensionCases are tried wherever a list of extensions may stand. The verdict of a list that is malformed depends on the place.
func extensionCases(ifMalformed string) []extensionCase {
	tagged := func(tags ...int) (list record.Extensions) {
		for _, tag := range tags {
			list = append(list, record.Extension{Tag: tag, Value: []byte("news")})
		}
		return list
	}
	var odd []int
	for i := range 17 {
		odd = append(odd, 101+2*i)
	}
	return []extensionCase{
		{"an extension that may be skipped", ok, tagged(101)},
		{"16 extensions", ok, tagged(odd[:16]...)},
		{"17 extensions", ifMalformed, tagged(odd...)},
		{"an extension that must be understood", unsupported, tagged(101, 102)},
		{"extension 2147483648", ifMalformed, tagged(1 << 31)},
		{"extension 0", unsupported, tagged(0)},
		{"extensions out of order", ifMalformed, tagged(103, 101)},
		{"one extension twice", ifMalformed, tagged(101, 101)},
	}
}

// codeAnyExtensions writes a list that need not be lawful.
func codeAnyExtensions(c *codec.Codec, list record.Extensions) {
	c.Constant(uint64(len(list)))
	for _, e := range list {
		c.Constant(uint64(e.Tag))
		c.Bytes(&e.Value, len(e.Value))
	}
}
