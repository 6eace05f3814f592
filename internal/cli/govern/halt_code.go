package govern

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ark-registry/ark/internal/server/rescue"
)

// A party copies its halt codes to its offline machine by hand, and nobody would copy 64 shards' codes with care. So
// the shards that halt in one command also get one joint code. That is a hash of their own codes, a hyphen, and the
// shards' numbers as the bits of a hexadecimal number.

// jointCode takes the codes of some shards, in the shards' order.
func jointCode(shards []int, codes []string) string {
	var bits uint64
	for _, shard := range shards {
		bits |= 1 << shard
	}
	return fmt.Sprintf("%s-%x", rescue.HaltCode(sha256.Sum256([]byte(strings.Join(codes, " ")))), bits)
}

// shardsOfJointCodes returns the shards for which one of some joint codes shows that the plan was made from a seat's
// present halt.
func (p *plan) shardsOfJointCodes(seat int, codes []string) (shown []int) {
	for _, code := range codes {
		_, suffix, _ := strings.Cut(code, "-")
		bits, _ := strconv.ParseUint(suffix, 16, 64)
		var shards []int
		var own []string
		for shard, account := range p.Accounts {
			if bits>>shard&1 == 1 {
				shards, own = append(shards, shard), append(own, haltsOf(seat, account)...)
			}
		}
		if strings.EqualFold(code, jointCode(shards, own)) {
			shown = append(shown, shards...)
		}
	}
	return shown
}

// haltsOf returns the halt codes of a seat's surveys. There are two only if its party has halted both with a lost key
// and with that key's successor. No joint code fits then, and the shard's own code is needed.
func haltsOf(seat int, account rescue.Account) (codes []string) {
	for code, giver := range account.Halts {
		if giver == seat {
			codes = append(codes, code)
		}
	}
	slices.Sort(codes)
	return codes
}
