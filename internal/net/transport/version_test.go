package transport

import (
	"bytes"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"golang.org/x/time/rate"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func speaking(versions ...int) *Acceptor {
	return newAcceptor(registry, serverKey, versions, []int{2, 5}, func(Remote) Limits { return Generous })
}

func TestBothEndsGetTheBestCommonVersion(t *testing.T) {
	for _, offered := range [][]int{{1}, {2}, {2, 1}} {
		client, server, err := connectTo(t, speaking(3, 2, 1), Dialer{Registry: registry, versions: offered}, 5, serverKey.Public())
		if err != nil {
			t.Fatal(err)
		}
		for _, end := range []Remote{client.Remote(), server.Remote()} {
			if end.Version != offered[0] || end.Shard != 5 {
				t.Errorf("offered %v for shard 5, and got version %d of shard %d", offered, end.Version, end.Shard)
			}
		}
	}
}

func TestAnotherVersionIsNotTakenForAnotherRegistry(t *testing.T) {
	var logged bytes.Buffer
	versionWarnings = rate.Sometimes{}
	d := Dialer{Registry: registry, Log: slog.New(slog.NewTextHandler(&logged, nil))}
	_, _, err := connectTo(t, speaking(9, 8), d, 5, serverKey.Public())
	if !errors.Is(err, ErrOtherVersion) || !strings.Contains(logged.String(), "it speaks [9 8]") {
		t.Fatalf("got %v, and logged %q", err, &logged)
	}
	if _, _, err := connectTo(t, speaking(9, 8), d, 0, serverKey.Public()); !errors.Is(err, ErrOtherRegistry) {
		t.Fatal("another version and another shard:", err)
	}
}

func TestConnectionOutlivesAnUnknownMessage(t *testing.T) {
	client, server := pair(t, Generous)
	if err := client.(*conn).write([]byte{0, 0, 0, 3, 255, 'h', 'i'}); err != nil {
		t.Fatal(err)
	}
	client.Send(&wire.GetStatus{ID: 7})
	first, _ := server.Recv()
	second, err := server.Recv()
	_, unknown := first.(*wire.Unknown)
	if status, ok := second.(*wire.GetStatus); !unknown || !ok || status.ID != 7 {
		t.Fatalf("got %T and %T: %v", first, second, err)
	}
}

func TestSenderHearsOfItsOwnMalformedMessage(t *testing.T) {
	client, server := pair(t, Generous)
	client.Send(&wire.Watch{Slots: make([]record.Slot, wire.MaxSubmit+1)})
	if _, err := server.Recv(); err == nil || errors.Is(err, codec.ErrMalformed) {
		t.Error("the message left:", err)
	}
	server.Close()
	if _, err := client.Recv(); !errors.Is(err, codec.ErrMalformed) || !strings.Contains(err.Error(), "Watch") {
		t.Error("the sender was told:", err)
	}
}
