package bulk

import (
	"strings"
	"testing"
)

func TestATitleThatCouldBeANameIsNamedAsTheCause(t *testing.T) {
	l := layout{read: []column{dataColumn}, required: []column{dataColumn}}
	for title, want := range map[string]string{"Portfolio\n": "row 1 above", "Values,\n": "row 1 above", "Our names, 2027\nPortfolio\n": "row 2 above"} {
		if _, err := parseSheet(title+"name,data\nshop,@ A 192.0.2.1\n", l); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("under %q: %v", title, err)
		}
	}
}
