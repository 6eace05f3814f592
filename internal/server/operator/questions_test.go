package operator

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/wire"
)

func TestAMobsQuestionsDoNotHoldUpAModestMirrors(t *testing.T) {
	const mob = 50
	of := func(names int) *wire.Question {
		return &wire.Question{Question: cert.Question{Asks: []cert.ShortAsk{{Names: make([]cert.Prefix, names)}}}}
	}
	qs, large := newQuestions(), of(cert.MaxQuestion)
	for range mob {
		for s := (&session{allowance: admit.Unlimited()}); qs.push(s, large); {
		}
	}
	modest := &session{allowance: admit.Unlimited()}
	if !qs.push(modest, of(100)) {
		t.Fatal("there is no room")
	}
	for before := 0; ; before++ {
		next, _ := qs.pop()
		if next.session == modest {
			break
		}
		if before == 2 {
			t.Fatal("it waits for the mob")
		}
	}
}

func TestWatchesThatWaitForTheLoopDoNotHoldUpTheQuestionsBehindThem(t *testing.T) {
	o := &Operator{ctx: t.Context(), agenda: newAgenda()} // its loop never runs
	s := &session{ctx: t.Context(), allowance: admit.Unlimited(), waiting: make(chan struct{}, peerEvents)}
	for range 2 * peerEvents {
		o.watch(s, &wire.Watch{})
	}
	if _, waiting := o.agenda.waiting(0); !waiting {
		t.Fatal("they were dropped")
	}
}
