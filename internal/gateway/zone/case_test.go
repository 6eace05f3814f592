package zone

import (
	"testing"

	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
)

// A validator puts an A6 record's prefix name in lower case before it checks the signature (RFC 4034, section 6.2).
func TestAnA6RecordInHexadecimalHasItsNameInLowerCase(t *testing.T) {
	for value, want := range map[string]string{
		`\# 6 8003464f4f00`:                        "\x80\x03foo\x00",
		`\# 7 7841 0346c94f00`:                     "\x78A\x03f\xc9o\x00",
		`\# 17 0041414141414141414141414141414141`: "\x00AAAAAAAAAAAAAAAA",
	} {
		records, err := Parse("x.ark", []byte("@ A6 "+value))
		if err != nil || string(rrtext.Rdata(records[0])) != want {
			t.Errorf("%s: %v, %v", value, records, err)
		}
	}
}
