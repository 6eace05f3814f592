package record

import (
	"errors"
	"testing"
)

func signed(t *testing.T, next Content, prev *Record, key PrivateKey) *Record {
	t.Helper()
	r, err := next.Sign(Digest{}, prev, key)
	if err == nil {
		err = r.Verify(Digest{}, prev)
	}
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestATenureLastsFromAClaimToARelease(t *testing.T) {
	for _, format := range []Format{Format1, Format2} {
		key := GenerateKey()
		first := After("a.ark", nil, format)
		first.Owner = Sole(key.Public())
		claim := signed(t, first, nil, key)

		next := After("a.ark", claim, Format2)
		next.Memo, next.Extensions = []byte("locked"), next.Extensions.With(3, []byte("news"))
		noted := signed(t, next, claim, key)
		edited := signed(t, After("a.ark", noted, Format1), noted, key)
		if !edited.SameState(&noted.Content) || edited.Format != Format2 || edited.Request == noted.Request {
			t.Errorf("an edit of %+v is %+v", noted.Content, edited.Content)
		}

		next = edited.Next()
		next.Give(claim.Owner)
		given := signed(t, next, edited, key)
		if len(given.Memo) > 0 || given.Extensions.Get(3) == nil || given.HeldUnder() != claim.HeldUnder() {
			t.Errorf("a transfer is %+v", given.Content)
		}

		next = given.Next()
		next.Give(Owner{})
		released := signed(t, next, given, key)
		next = released.Next()
		next.Owner = claim.Owner
		again := signed(t, next, released, key)
		if !released.HeldUnder().IsZero() || again.HeldUnder().IsZero() || again.HeldUnder() == claim.HeldUnder() {
			t.Errorf("the tenures are %v, %v and %v", claim.HeldUnder(), released.HeldUnder(), again.HeldUnder())
		}
	}
}

func TestFormat1DropsNoFieldInSilence(t *testing.T) {
	key := GenerateKey()
	for field, edit := range map[string]func(*Content){
		"request":    func(c *Content) { c.Request = NewRequestID() },
		"tenure":     func(c *Content) { c.Tenure = Format1Tenure() },
		"memo":       func(c *Content) { c.Memo = []byte("locked") },
		"extensions": func(c *Content) { c.Extensions = c.Extensions.With(3, []byte("news")) },
	} {
		content := Content{Name: "a.ark", Version: 1, Owner: Sole(key.Public())}
		edited := signed(t, content, nil, key)
		edit(&content)
		edit(&edited.Content)
		if _, err := content.Sign(Digest{}, nil, key); !errors.Is(err, ErrNeedsFormat2) || !errors.Is(edited.Intact(), ErrEdited) {
			t.Errorf("with its %s set, signing gives %v, and a signed record %v", field, err, edited.Intact())
		}
	}
}

func TestOneChangeByTwoRequestsIsNotTheSameContent(t *testing.T) {
	one, other := After("a.ark", nil, Format2), After("a.ark", nil, Format2)
	if !one.SameState(&other) || one.SameContent(&other) {
		t.Error("the request id counts for the state, or not for the content")
	}
	if other.Extensions = other.Extensions.With(3, []byte("news")); one.SameState(&other) {
		t.Error("the extensions do not count for the state")
	}
}
