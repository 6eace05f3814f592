package main

import (
	"bytes"
	"net"
	"time"
)

// startRelay opens one port for each link, and delays what passes by half the link's round trip in each direction.
func startRelay(p *plan) error {
	for from := range seats {
		for _, to := range p.live() {
			rtt := p.WAN.RTT[from][to]
			if err := relay(p.peerRelay(from, to), p.peerAddress(to), rtt); err != nil {
				return err
			}
			if err := relay(p.clientRelay(from, to), p.clientAddress(to), rtt+p.WAN.ClientRTT); err != nil {
				return err
			}
		}
	}
	return nil
}

func relay(address, target string, rttMillis float64) error {
	delay := time.Duration(rttMillis / 2 * float64(time.Millisecond))
	return listen(address, func(near net.Conn) {
		far, err := net.Dial("tcp", target)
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
