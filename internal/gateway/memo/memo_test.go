package memo

import "testing"

func TestProgramsShareAMemo(t *testing.T) {
	first, _ := With(nil, "epp", 1)
	both, err := With(first, "updates", 2)
	var n int
	if string(both) != `{"epp":1,"updates":2}` || !Get(both, "epp", &n) || n != 1 || Get(first, "updates", &n) {
		t.Errorf("the memo is %s: %v", both, err)
	}
	for _, foreign := range []string{"hello", "null", "[1]"} {
		if _, err := With([]byte(foreign), "epp", 1); err == nil || Get([]byte(foreign), "epp", &n) {
			t.Errorf("%s is taken for a shared memo", foreign)
		}
	}
}
