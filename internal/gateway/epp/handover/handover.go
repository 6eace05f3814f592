// Package handover holds the conventions by which a name leaves a registrar: the transfer code, the plan through which
// the registrar can go on managing it, and the note that the next owner removes. Gateways and customers run different
// programs and never talk to each other, so these conventions may never change. They have nothing to do with the
// handover of an operator's seat.
package handover

import (
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/ark-registry/ark/record"
)

// codeRounds makes each guess at a code cost about half a millisecond, which a gateway can afford at a thousand codes a second.
const codeRounds = 2048

// CodeKey returns the key that a transfer code stands for. While the code is set, that key is one of two which can each sign for the
// name. The record that hands the name over drops it, so a code works once.
func CodeKey(registry record.Digest, name, code string) (record.PrivateKey, error) {
	salt := append(record.Tagged("ark/transfer-code/1", registry, len(name)), name...)
	seed, err := pbkdf2.Key(sha256.New, code, salt, codeRounds, 32)
	if err != nil {
		return record.PrivateKey{}, err
	}
	return record.KeyFromSeed([32]byte(seed)), nil
}

// NewCode draws a transfer code. It ends in a checksum, which shows that no person has made it up.
func NewCode() string { return withChecksum(rand.Text()) }

func withChecksum(drawn string) string {
	sum := sha256.Sum256([]byte("ark/transfer-code-checksum/1 " + drawn))
	return drawn + "-" + hex.EncodeToString(sum[:])[:5]
}

var (
	// ErrForeignCode means that a transfer code has not come from NewCode.
	ErrForeignCode = errors.New(`a transfer code must come from "ark epp code", unless the gateway runs with --random-codes`)
	// ErrWeakCode means that a transfer code could be guessed.
	ErrWeakCode = errors.New("a transfer code needs 20 random characters of mixed case, or 25 of one case (RFC 9154)")
)

// CheckCode returns ErrForeignCode unless a code has come from NewCode. A code's public key is in the ledger, where
// anybody can test guesses against it without limit. So a code must be random, and only NewCode's checksum shows that
// it is.
func CheckCode(code string) error {
	if drawn, _, _ := strings.Cut(code, "-"); code != withChecksum(drawn) {
		return ErrForeignCode
	}
	return nil
}

// CheckRandomCode is CheckCode for a registrar who has declared that its software draws codes at random. It returns
// ErrWeakCode for one that plainly is not.
func CheckRandomCode(code string) error {
	// Twenty random characters often happen to lack a digit or a symbol, so the bar is below the 128 bits that they were drawn with.
	const leastLength, leastBits, leastDistinct = 20, 112, 8
	alphabet := 0
	for _, class := range []struct {
		has  func(rune) bool
		size int
	}{{unicode.IsLower, 26}, {unicode.IsUpper, 26}, {unicode.IsDigit, 10}, {func(r rune) bool { return unicode.In(r, unicode.P, unicode.S) }, 32}} {
		if strings.ContainsFunc(code, class.has) {
			alphabet += class.size
		}
	}
	runes, inRuns := []rune(code), 0
	for i := 1; i < len(runes); i++ {
		if step := runes[i] - runes[i-1]; -1 <= step && step <= 1 {
			inRuns++
		}
	}
	length := len(runes)
	slices.Sort(runes)
	if length < leastLength || float64(length)*math.Log2(float64(alphabet)) < leastBits || 2*inRuns > length || len(slices.Compact(runes)) < leastDistinct {
		return ErrWeakCode
	}
	return nil
}

// A plan is a name that a registrar owns and one customer's name includes. Its label ends in a hash of the customer's name. Otherwise a
// second customer could include the same plan, and then have the registrar change the first one's servers. The label begins with a random
// salt, so that nobody can claim it beforehand.
var planLabel = regexp.MustCompile(`^plan-([a-z2-7]{16})[0-9a-f]{40}\.ark$`)

// NewPlan returns an unused name for the plan of a canonical name.
func NewPlan(name string) string { return planOf(name, strings.ToLower(rand.Text()[:16])) }

func planOf(name, salt string) string {
	return fmt.Sprintf("plan-%s%.20x%s", salt, sha256.Sum256([]byte("ark/plan/1 "+salt+" "+name)), record.Suffix)
}

// IsPlan reports whether a name has the form of a plan.
func IsPlan(plan string) bool { return planLabel.MatchString(plan) }

// IsPlanOf reports whether plan came from NewPlan for this name.
func IsPlanOf(plan, name string) bool {
	match := planLabel.FindStringSubmatch(plan)
	return match != nil && plan == planOf(name, match[1])
}
