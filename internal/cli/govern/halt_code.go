package govern

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ark-registry/ark/internal/server/rescue"
)

// A party copies its halt codes to its offline machine by hand, which nobody would do with care for 64 shards. So the shards that halt in
// one command also get a joint code: a hash of their own codes, a hyphen, and their numbers as the bits of a hexadecimal number.

// jointCode takes the codes of some shards, in the shards' order.
func jointCode(shards []int, codes []string) string {
	var bits uint64
	for _, shard := range shards {
		bits |= 1 << shard
	}
	return fmt.Sprintf("%s-%x", rescue.HaltCode(sha256.Sum256([]byte(strings.Join(codes, " ")))), bits)
}

// shardsOfJointCodes returns the shards for which one of the codes shows that the plan has a seat's present halt.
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

// haltsOf returns the codes of a seat's surveys. It has two only if its party has halted with a lost key's successor as well as with
// that key. No joint code fits then, and the shard's own is needed.
func haltsOf(seat int, account rescue.Account) (codes []string) {
	for code, giver := range account.Halts {
		if giver == seat {
			codes = append(codes, code)
		}
	}
	slices.Sort(codes)
	return codes
}
