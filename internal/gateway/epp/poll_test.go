package epp_test

import (
	"testing"

	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
)

var nextMessage = epptest.Command(`<poll op="req"/>`)

func acknowledge(id string) string { return epptest.Command(`<poll op="ack" msgID="` + id + `"/>`) }

// queueMessage has the gateway tell of a name's release.
func (r *registrar) queueMessage(name string) {
	r.want(1000, domain("create", name, ""))
	r.writeOutside(name, r.release)
	r.want(2303, domain("info", name, ""))
}

func TestAMessageAfterALostDiskHasAnIDOfItsOwn(t *testing.T) {
	r := newRegistrar(t)
	r.queueMessage("shop.ark")
	first := r.want(1301, nextMessage).Get("msgQ@id")
	r.restart(r.loseDisk)
	r.queueMessage("blog.ark")
	r.want(2303, acknowledge(first))
	r.wantMessage("blog.ark has been released")
}

func TestAnAcknowledgementThatIsSentAgainGetsItsReply(t *testing.T) {
	r := newRegistrar(t)
	r.queueMessage("shop.ark")
	r.queueMessage("blog.ark")
	id := r.want(1301, nextMessage, "msgQ@count=2").Get("msgQ@id")
	frame := acknowledge(id)
	r.want(1000, frame, "msgQ@count=1", "msgQ@id="+id)
	r.restart(func() {})
	r.want(1000, frame, "msgQ@count=1", "msgQ@id="+id)
	r.want(2303, acknowledge(id))
	r.wantMessage("blog.ark has been released")
}
