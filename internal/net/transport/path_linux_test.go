package transport

import (
	"math"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func needBBR(t *testing.T) {
	if slices.ContainsFunc(Advice(), func(advice string) bool { return strings.Contains(advice, "BBR") }) {
		t.Skip("this system does not allow BBR")
	}
}

func TestAConnectionThatLastsMovesToBBR(t *testing.T) {
	needBBR(t)
	client, server := pair(t, Generous)
	renewer := &client.(*conn).renewer
	s := renewer.socket.(linuxSocket)
	s.control(chooseControl("reno"))
	renewer.last = time.Now().Add(-renewEvery)
	client.Send(&wire.GetStatus{})
	if _, err := server.Recv(); err != nil {
		t.Fatal(err)
	}
	var name string
	s.control(func(fd int) (err error) {
		name, err = unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		return err
	})
	if name != "bbr" {
		t.Errorf("it uses %q", name)
	}
}

func TestAnIdleLinkIsWarmed(t *testing.T) {
	needBBR(t)
	limits, patient := Generous, Generous
	limits.Warm, patient.Idle = math.MaxInt/4, time.Minute // so much that even loopback's window is too small
	_, server, err := connect(t, Dialer{Registry: registry, Limits: limits}, 2, record.PublicKey{}, patient)
	if err != nil {
		t.Fatal(err)
	}
	m, err := server.Recv()
	if padding, ok := m.(*wire.Padding); !ok || padding.Size == 0 {
		t.Fatalf("%v, %v", m, err)
	}
}

func TestTheSampleSettingsMeetTheAdvice(t *testing.T) {
	if advice := advise(false, func(string) string { return "128 4095\n" }); len(advice) != 1+len(floors) {
		t.Errorf("a system that lacks everything is told %q", advice)
	}
	sample, err := os.ReadFile("../../../deploy/sysctl.conf")
	if err != nil {
		t.Fatal(err)
	}
	read := func(setting string) string {
		return "0 " + strings.TrimPrefix(regexp.MustCompile(`(?m)^`+setting+` = .*`).FindString(string(sample)), setting)
	}
	if advice := advise(strings.HasSuffix(read("net.ipv4.tcp_congestion_control"), "bbr"), read); len(advice) > 0 {
		t.Errorf("the sample is told %q", advice)
	}
}
