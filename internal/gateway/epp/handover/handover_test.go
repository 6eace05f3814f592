package handover

import (
	"math/rand/v2"
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestRandomCodesPassAndGuessableOnesDoNot(t *testing.T) {
	var printable []byte
	for c := byte('!'); c <= '~'; c++ {
		printable = append(printable, c)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for alphabet, length := range map[string]int{string(printable): 20, "abcdefghijklmnopqrstuvwxyz0123456789": 25, "0123456789abcdef": 32} {
		for range 2000 {
			code := make([]byte, length)
			for i := range code {
				code[i] = alphabet[random.IntN(len(alphabet))]
			}
			if err := CheckRandomCode(string(code)); err != nil {
				t.Errorf("%s: %v", code, err)
			}
		}
	}
	for _, code := range []string{"", "2fooBAR", "k9$Tq2!xZm4&Wp7@", "abcdefghijklmnopqrstuvwxyz", "Aa1!Aa1!Aa1!Aa1!Aa1!Aa1!", "83920174659302817465", "kqzmwhxtpdvnrjgbysfc"} {
		if CheckRandomCode(code) == nil {
			t.Errorf("%q passes", code)
		}
	}
}

// Programs of different ages must derive the same key and accept the same plans.
func TestConventionsNeverChange(t *testing.T) {
	key, err := CodeKey(record.Digest{1}, "example.ark", "Vq7!mZ2@xK9#pL4$wR8%")
	if got := key.Public().String(); err != nil || got != "0cc4b32cab3cd654d2a9e1898236ecc1a087619015ce41ca183908ffe0791c66" {
		t.Errorf("the code's key is %s, %v", got, err)
	}
	if got := planOf("example.ark", "abcdefghijklmnop"); got != "plan-abcdefghijklmnop6ba5f2b93c2c3bde877629cd4f7d51b6b765a2eb.ark" {
		t.Errorf("the plan is %s", got)
	}
}

func TestCodeIsForOneNameOfOneRegistry(t *testing.T) {
	keys := map[record.PublicKey]bool{}
	for _, registry := range []record.Digest{{1}, {2}} {
		for _, name := range []string{"a.ark", "b.ark"} {
			key, _ := CodeKey(registry, name, "the same code")
			keys[key.Public()] = true
		}
	}
	if len(keys) != 4 {
		t.Errorf("there are %d keys", len(keys))
	}
}

func TestPlanIsForOneName(t *testing.T) {
	plan := NewPlan("a.ark")
	if record.CheckName(plan) != nil || !IsPlan(plan) || !IsPlanOf(plan, "a.ark") || IsPlanOf(plan, "b.ark") || plan == NewPlan("a.ark") || IsPlan("plan-b.ark") {
		t.Errorf("%s is no plan of a.ark alone", plan)
	}
}

func TestACodeThatAWordListWouldFindIsRefused(t *testing.T) {
	drawn := NewCode()
	const md5OfPassword = "5f4dcc3b5aa765d61d8327deb882cf99"
	for _, code := range []string{"", "Summer-Holiday-2026-Password!", md5OfPassword, drawn[1:]} {
		if CheckCode(code) == nil {
			t.Errorf("%s is taken as a code", code)
		}
	}
	if err := CheckCode(drawn); err != nil || drawn == NewCode() {
		t.Errorf("%s is no new code: %v", drawn, err)
	}
}
