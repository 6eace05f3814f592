package shell

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

// Token returns what --from takes for a record, such as 2-9f3ac1d07b52e6a4. A rescue can give a version's number to
// another record, so the token has the start of the digest too.
func Token(r *record.Record) string {
	digest := r.Digest()
	return fmt.Sprintf("%d-%x", r.Version, digest[:owner.DigestCompared])
}

// ParseToken reads a Token or a bare version. The digest has only the token's bytes, and zeros after them. It refuses
// version 0, which a script may give when it has failed to read the version, and which would switch the check off.
func ParseToken(text string) (version uint64, digest record.Digest, _ error) {
	number, hash, hasHash := strings.Cut(text, "-")
	version, err := strconv.ParseUint(number, 10, 64)
	start, notHex := hex.DecodeString(hash)
	if copy(digest[:], start); hasHash && (len(start) != owner.DigestCompared || digest.IsZero()) {
		notHex = hex.ErrLength
	}
	if err != nil || notHex != nil || version == 0 {
		return 0, digest, errors.New(`a version is a whole number, from 1 up, or the token that "ark lookup" shows`)
	}
	return version, digest, nil
}
