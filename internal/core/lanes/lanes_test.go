package lanes

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const ms = time.Millisecond

var rules = roster.Rules{ClaimBytes: 100_000, UpdateBytes: 100_000, BurstSeconds: 1}

func TestABudgetSavesUpNoMoreThanItsBurst(t *testing.T) {
	var b Budget
	rate := Rate{PerSecond: 10, Burst: 30}
	b.Charge(time.Second, rate, 25)
	for _, step := range []struct {
		at   time.Duration
		left float64
	}{{time.Second, 5}, {2 * time.Second, 15}, {time.Hour, 30}} {
		if left := b.Left(step.at, rate); left != step.left {
			t.Errorf("at %v, %v is left, and should be %v", step.at, left, step.left)
		}
	}
}

func TestWhatIsTooLargeForABudgetIsTakenAsADebt(t *testing.T) {
	var b Budget
	rate := Rate{PerSecond: 10, Burst: 30}
	if !b.Take(0, rate, 100) || b.Take(7*time.Second, rate, 1) || !b.Take(8*time.Second, rate, 1) {
		t.Error("it should take 100 out of 30, and then nothing until the 70 are paid")
	}
}

func claims(cost int) Load { return Load{Cost: [Classes]int{Claims: cost}} }

func TestALaneTakesAllFromASeatThatKeepsToItsBudget(t *testing.T) {
	var lane Lane
	var own Budget
	var delayed []Load
	for now := ms; now < time.Minute; now += BundleEvery {
		if left := int(own.Left(now, Claims.Rate(rules))); left > 0 {
			own.Charge(now, Claims.Rate(rules), left+400)
			delayed = append(delayed, claims(left+400))
		}
		if now%(5*time.Second) < time.Second {
			continue // the link stalls, and then brings all at once
		}
		for _, load := range delayed {
			if verdict := lane.Judge(now, rules, load); verdict != Taken {
				t.Fatalf("at %v a bundle is %v", now, verdict)
			}
			lane.Charge(now, rules, load)
		}
		delayed = nil
	}
}

func TestALaneDropsWhatIsBeyondIt(t *testing.T) {
	update := Load{Cost: [Classes]int{Updates: 1}}
	for name, c := range map[string]struct {
		do            func(*Lane)
		claim, update Verdict
	}{
		"too many claims": {func(l *Lane) { l.Charge(0, rules, claims(250_000)) }, OverBudget, Taken},
		"too many bundles": {func(l *Lane) {
			for range 1000 {
				l.Charge(0, rules, Load{})
			}
		}, OverBudget, OverBudget},
		"too much held":   {func(l *Lane) { l.Hold(MaxHeld) }, Full, Full},
		"a bad signature": {func(l *Lane) { l.Bar(0) }, Barred, Barred},
	} {
		var lane Lane
		c.do(&lane)
		if claim, update := lane.Judge(0, rules, claims(1)), lane.Judge(0, rules, update); claim != c.claim || update != c.update {
			t.Errorf("after %s, a claim is %v and an update %v", name, claim, update)
		}
		lane.Hold(-lane.Held())
		if verdict := lane.Judge(barFor, rules, claims(1)); verdict != Taken {
			t.Errorf("long after %s, a claim is %v", name, verdict)
		}
	}
}

func TestANewHolderInheritsOnlyWhatIsHeld(t *testing.T) {
	var lane Lane
	lane.Charge(0, rules, claims(1<<30))
	lane.Bar(0)
	lane.Hold(7)
	lane.Vacate()
	if verdict := lane.Judge(0, rules, claims(1)); verdict != Taken || lane.Held() != 7 {
		t.Errorf("a claim is %v, and %d bytes are held", verdict, lane.Held())
	}
}

func TestSendersShareAFairByCost(t *testing.T) {
	var f Fair[string, int]
	costs, served, next := map[string]int{"small": 100, "large": 4000}, map[string]int{}, map[string]int{}
	for i := range 1000 {
		f.Push("large", i, costs["large"])
		f.Push("small", i, costs["small"])
	}
	for range 1000 {
		sender, i := f.Pop()
		if i != next[sender] {
			t.Fatalf("item %d of %s came before item %d", i, sender, next[sender])
		}
		next[sender]++
		served[sender] += costs[sender]
		if gap := served["small"] - served["large"]; max(gap, -gap) > costs["large"]+2*Quantum {
			t.Fatalf("the senders have been served %v", served)
		}
	}
}

func TestALongQueueDoesNotHoldUpANewSender(t *testing.T) {
	var f Fair[string, int]
	for i := range 1000 {
		f.Push("flood", i, Quantum)
	}
	f.Push("owner", 0, Quantum)
	f.Pop()
	if sender, _ := f.Pop(); sender != "owner" {
		t.Error("the owner is not second")
	}
}

func TestTrimmingAFair(t *testing.T) {
	var f Fair[string, int]
	for _, i := range []int{1, 5, 2} {
		f.Push("mixed", i, 1)
		f.Push("old", 0, 1)
	}
	f.Trim(func(_ string, i int) bool { return i < 3 })
	oldest, _ := f.Oldest("mixed")
	if _, ok := f.Oldest("old"); ok || oldest != 5 || f.Len() != 2 || len(f.senders) != 1 {
		t.Errorf("%d items of %d senders are left, from %d on", f.Len(), len(f.senders), oldest)
	}
}

// review calls Review as a node does, and returns the time at the end.
func (w *Window) review(from, d time.Duration) time.Duration {
	for now := from; now < from+d; now += 100 * ms {
		w.Review(now, rules)
	}
	return from + d
}

func (w *Window) answerBy(seats int, now time.Duration, number uint64) {
	for seat := range seats {
		w.Answer(now, 13, seat, number)
	}
}

func TestAWindowWaitsForAQuorumOfAnswers(t *testing.T) {
	var w Window
	empty := w.Room(rules, Claims)
	w.Send(ms, 1000)
	second := w.Send(ms, 500)
	w.answerBy(8, ms, second)
	w.Answer(ms, 13, 8, second+1) // which has not been sent
	if room := w.Room(rules, Claims); room != empty-1500 {
		t.Errorf("after eight answers and a false one, %d is unanswered", empty-room)
	}
	w.Answer(ms, 13, 8, second)
	if room := w.Room(rules, Claims); room != empty {
		t.Errorf("after nine answers, %d is unanswered", empty-room)
	}
}

func TestAWindowNarrowsWhileAnswersAreLate(t *testing.T) {
	var w Window
	wide, number := w.Room(rules, Claims), w.Send(time.Second, leastWindow)
	now := w.review(time.Second, promptAnswer+lateFor)
	if w.Congested(now) {
		t.Error("a lost packet counts as congestion")
	}
	now = w.review(now, 200*ms)
	if claims, updates := w.Room(rules, Claims), w.Room(rules, Updates); !w.Congested(now) || claims > 0 || updates <= 0 {
		t.Errorf("congested: %v, with room for %d of claims and %d of updates", w.Congested(now), claims, updates)
	}
	w.answerBy(9, now, number)
	if w.Congested(now) || w.Room(rules, Claims) != leastWindow {
		t.Error("the answers should end the congestion, and leave the window narrow")
	}
	w.review(now, 3*time.Second)
	if room := w.Room(rules, Claims); room != wide {
		t.Errorf("the window has widened to %d of %d", room, wide)
	}
}

func TestAWindowGivesUpOnABundleThatIsNeverAnswered(t *testing.T) {
	var w Window
	w.Send(time.Second, 1<<20)
	if now := w.review(time.Second, giveUpAfter+200*ms); w.Congested(now) || w.Room(rules, Claims) <= 0 {
		t.Error("the window is still shut")
	}
}

func TestANoticeKeepsItsFirstTimeAndIsNeverEvictedEarly(t *testing.T) {
	claim, err := record.Content{Name: "a.ark", Version: 1, Owner: record.Sole(record.KeyFromSeed([32]byte{}).Public())}.With(nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, first := range []time.Duration{time.Second, wire.NoticeLife - 100*ms} {
		var n Ripeness
		for now := first; now <= first+2*wire.NoticeLife; now += 100 * ms {
			if now <= first+200*ms {
				n.Notice(now, wire.Shorten(claim.Notice()))
			}
			for i := range byte(100) {
				n.Notice(now, wire.ShortNotice{i, byte(now / (100 * ms))})
			}
			if at, ok := n.notices.first(wire.Shorten(claim.Notice())); now <= first+wire.NoticeLife && (!ok || at != first) {
				t.Fatalf("at %v, the notice of %v is known: %v, from %v", now, first, ok, at)
			}
			n.Age(now, roster.DefaultRules())
		}
		n.Age(time.Minute, roster.DefaultRules())
		n.Age(time.Hour, roster.DefaultRules())
		if n.Len() != 0 {
			t.Errorf("%d notices are never forgotten", n.Len())
		}
	}
}

func TestSightingsKeepEachFirstTimeAsTheyGrowAndAge(t *testing.T) {
	const many = 5000
	var s sightings[int]
	keys := make([]int, many)
	for key := range keys {
		keys[key] = key
		s.note(time.Duration(1+key), key)
	}
	s.age(time.Second, time.Second)
	s.noteAll(time.Second, keys[:many/2])
	s.age(2*time.Second, time.Second)
	for key := range keys {
		at, known := s.first(key)
		if seenAgain := key < many/2; known != seenAgain || known && at != time.Duration(1+key) {
			t.Fatalf("key %d: first seen at %v, known: %v", key, at, known)
		}
	}
}

// Peers that get through 400 kB a second are offered all that the window lets by, but for an outage.
func TestAFilledWindowSettlesAtWhatThePeersCanDo(t *testing.T) {
	const capacity, roundTrip, step = 400_000, 250 * ms, 10 * ms
	rules := roster.DefaultRules()
	var w Window
	var done []time.Duration // when each bundle is answered
	free, sent := time.Second, 0
	for now := time.Second; now < 30*time.Second; now += step {
		if now == 20*time.Second {
			free = now + 4*time.Second
		}
		if room := min(w.Room(rules, Claims), 30_000); room > 0 {
			w.Send(now, room)
			free = max(free, now) + time.Duration(room)*time.Second/capacity
			done, sent = append(done, free+roundTrip), sent+room
		}
		answered, _ := slices.BinarySearch(done, now)
		w.answerBy(9, now, uint64(answered))
		if now%(100*ms) == 0 {
			w.Review(now, rules)
		}
		settled := now > 8*time.Second && now < 20*time.Second || now > 26*time.Second
		if now%time.Second == 0 {
			if settled && (sent < capacity*8/10 || w.Delay(now) > promptAnswer+50*ms) {
				t.Fatalf("at %v it sent %d in a second, and answers take %v", now, sent, w.Delay(now))
			}
			sent = 0
		}
	}
}

// A seat that can see 2,000 claims through in a second is offered five times as many notices, and then few again.
func TestAThrottleTakesAsManyNoticesAsClaimsGetThrough(t *testing.T) {
	const step, capacity, ripensAfter = 20 * ms, 40, 32 // claims in a step, and steps
	var throttle Throttle
	ripening, queued, decided := make([]int, ripensAfter), 0, 0
	for now := time.Second; now < 30*time.Second; now += step {
		offered := 5 * capacity
		if now < 3*time.Second || now > 25*time.Second {
			offered = capacity * 3 / 4
		}
		taken := throttle.Take(now, offered)
		ripening = append(ripening, taken)
		queued, throttle.Noticed, throttle.Revealed = queued+ripening[0], throttle.Noticed+taken, throttle.Revealed+ripening[0]
		ripening = ripening[1:]
		served := min(queued, capacity)
		queued, decided, throttle.Decided = queued-served, decided+served, throttle.Decided+served
		if now%(100*ms) == 0 {
			throttle.Review(now, time.Duration(queued)*step/capacity)
		}
		if now%(5*time.Second) == 0 {
			if now > 15*time.Second && now <= 25*time.Second && (decided < 250*capacity*9/10 || throttle.Wait() > 200*ms) {
				t.Fatalf("at %v it has seen %d through in five seconds, and they wait %v", now, decided, throttle.Wait())
			}
			decided = 0
		}
		if now > 28*time.Second && taken < offered {
			t.Fatalf("at %v it still holds notices back", now)
		}
	}
}
