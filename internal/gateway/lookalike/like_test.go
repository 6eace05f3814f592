package lookalike

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/record"
)

func likeness(t testing.TB, label, text string) string {
	word, err := NewWord(text)
	name, nameErr := record.Canonical(label)
	if err != nil || nameErr != nil {
		t.Fatal(err, nameErr)
	}
	return Likeness(name, []Word{word})
}

func TestANameIsLikeAWord(t *testing.T) {
	for _, c := range []struct{ word, want, labels string }{
		{"PayPal.ark", "is paypal", "paypal"},
		{"paypal", "looks like", "paypa1 paypai pay-pal p4ypal páypal раураӏ pаypal"},
		{"paypal", "has paypal in it, or", "paypal-login secure-paypa1 mypaypal"},
		{"paypal", "is one slip", "paypl papyal paypak payypal aypal"},
		{"paypal", "with one slip", "paypl-login my-papyal-shop"},
		{"amazon", "looks like", "arnazon amaz0n"},
		{"amazon", "is one slip", "anazon aazon"},
		{"zürich", "looks like", "zurich zur1ch"},
		{"новости", "is one slip", "новсти"},
		{"bbc", "has bbc in it", "bbc-news"},
		{"solar", "has solar in it, or", "solarnews so1ar-news"},
		{"nova", "has nova in it, or", "supernova"},
		{"vega", "has vega in it, or", "devvega"},
		{"starnews", "looks like", "star-news stamews"},
		{"journal", "looks like", "jour-nal"},
	} {
		for _, label := range strings.Fields(c.labels) {
			if got := likeness(t, label, c.word); !strings.Contains(got, c.want) {
				t.Errorf("beside %s, %s %q, and not %q", c.word, label, got, c.want)
			}
		}
	}
}

func TestOtherWordsAreNotAlike(t *testing.T) {
	for word, labels := range map[string]string{"paypal": "pay pal papa payroll lapyap example", "bbc": "abc bb cbc", "apple": "sample-shop"} {
		for _, label := range strings.Fields(labels) {
			if got := likeness(t, label, word); got != "" {
				t.Errorf("%s %s", label, got)
			}
		}
	}
	for _, text := range []string{"", "two words", "a.b", record.RosterName} {
		if _, err := NewWord(text); err == nil {
			t.Errorf("%q is taken as a word", text)
		}
	}
}

func BenchmarkLikeness(b *testing.B) {
	word, _ := NewWord("paypal")
	for b.Loop() {
		Likeness("an-ordinary-name.ark", []Word{word})
	}
}
