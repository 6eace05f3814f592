package send

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/roster"
)

func TestAProbeIsNeverPutOffAgain(t *testing.T) {
	ws, now := new(writes), time.Now()
	for serial := range uint64(3) {
		ws.schedule = append(ws.schedule, &write{serial: 1 + serial, delivery: delivery{holders: roster.Set(1), askedAt: now}})
	}
	oldest, newest := ws.schedule[0], ws.schedule[2]
	now = now.Add(limits.ClaimHedgeAfter)
	if !ws.putOff(oldest, now) || ws.putOff(newest, now) {
		t.Fatal("the newest write, and no other, should have been the probe")
	}
	// The probe's next seat sits on it too, and another write has just been made a probe.
	newest.askedAt, now = now, now.Add(limits.ClaimHedgeAfter)
	if ws.nextProbe = now.Add(limits.HedgeAfter); ws.putOff(newest, now) {
		t.Fatal("the probe was put off")
	}
}

func TestClaimsThatWaitForADrawDoNotKeepAnUpdateFromBeingHedged(t *testing.T) {
	now := time.Now()
	update := &write{serial: 1, delivery: delivery{size: 13, holders: 0b1, askedAt: now.Add(-limits.ProvenHedgeAfter)}}
	claim := &write{serial: 2, delivery: delivery{size: 13, holders: 0b11111, askedAt: update.askedAt, isClaim: true, drawWait: time.Minute}}
	if ws := (&writes{schedule: schedule{update, claim}}); ws.putOff(update, now) {
		t.Error("the update is left with one seat")
	}
}
