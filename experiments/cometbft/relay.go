package main

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/ark-registry/ark/internal/lab/packets"
	"github.com/ark-registry/ark/internal/lab/wan"
)

// runRelay opens one port for each link of a run on one machine, and serves them until its standard input is closed.
func runRelay(p *plan) (err error) {
	var forwarder *packets.Forwarder
	if p.Packets {
		if forwarder, err = packets.Forward(packets.Config{Matrix: p.WAN, Cities: seats, Loss: p.Loss}); err != nil {
			return err
		}
	}
	for from := range seats {
		for _, to := range p.live() {
			if err := p.relay(p.peerRoute(from, to), wan.OperatorHost(from), to, p.peerAddress(to)); err != nil {
				return err
			}
			if err := p.relay(p.clientRoute(from, to), wan.Host{Kind: wan.Client, City: from}, to, p.clientAddress(to)); err != nil {
				return err
			}
		}
	}
	if _, err = io.Copy(io.Discard, os.Stdin); p.Packets {
		a := forwarder.Account()
		fmt.Printf("%d packets, %d lost; the forwarder missed %d, and was %.1f ms late at the p99\n", a.Sent, a.Lost, a.Missed, a.LateP99)
	}
	return err
}

// relay delays what passes by half the link's round trip in each direction. On a network of packets it adds no delay, and only gives
// the connection its host's address, which CometBFT cannot be told to do.
func (p *plan) relay(address string, from wan.Host, seat int, target string) error {
	var dialer net.Dialer
	delay := p.WAN.RoundTrip(from.City, seat, from.Kind == wan.Client) / 2
	if p.Packets {
		delay, dialer.LocalAddr = 0, &net.TCPAddr{IP: from.Addr(wan.PacketNetwork).AsSlice()}
	}
	return listen(address, func(near net.Conn) {
		far, err := dialer.Dial("tcp", target)
		if err != nil {
			near.Close()
			return
		}
		go delayCopy(near, far, delay)
		delayCopy(far, near, delay)
	})
}

func delayCopy(to, from net.Conn, delay time.Duration) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	inFlight := make(chan chunk, 8192)
	go func() {
		defer to.Close()
		for c := range inFlight {
			time.Sleep(time.Until(c.due))
			to.Write(c.data) // a broken link ends the opposite copy, which closes from
		}
	}()
	defer close(inFlight)
	for buf := make([]byte, 256<<10); ; {
		n, err := from.Read(buf)
		if err != nil {
			return
		}
		inFlight <- chunk{bytes.Clone(buf[:n]), time.Now().Add(delay)}
	}
}

func listen(address string, serve func(net.Conn)) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
	return nil
}
