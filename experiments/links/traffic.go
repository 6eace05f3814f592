package main

import (
	"encoding/binary"
	"io"
	"math/rand/v2"
	"sync"
	"time"
)

// A pace is a message of some size at some interval.
type pace struct {
	bytes int
	every time.Duration
}

// A pattern is what one channel carries before the bell, and after it, at about 20,000 writes a second.
type pattern struct{ quiet, busy pace }

var patterns = map[string]pattern{
	"votes":   {pace{1800, 100 * time.Millisecond}, pace{2000, 12 * time.Millisecond}},
	"bundles": {pace{400, time.Second}, pace{5000, 8 * time.Millisecond}},
}

const (
	// A message begins with its size and the time when it was due to be sent, which is 0 in padding.
	headBytes = 12
	warmBytes = 1 << 20
)

var epoch = time.Now()

func message(bytes int, due time.Duration) []byte {
	m := make([]byte, bytes)
	binary.BigEndian.PutUint32(m, uint32(bytes))
	binary.BigEndian.PutUint64(m[4:], uint64(due))
	return m
}

func readMessage(r io.Reader) (due time.Duration, err error) {
	var head [headBytes]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return 0, err
	}
	_, err = io.CopyN(io.Discard, r, int64(binary.BigEndian.Uint32(head[:]))-headBytes)
	return time.Duration(binary.BigEndian.Uint64(head[4:])), err
}

// stream sends a pattern, and notes how much longer than half a round trip the first copy of each message takes.
func (l *link) stream(p pattern, first, later *sample) {
	// Each link rings its bell at another point of BBR's cycle of ten seconds.
	bell := time.Since(epoch) + *quiet + rand.N(min(*quiet, 10*time.Second)+1)
	var mu sync.Mutex
	var unheard sync.WaitGroup
	heard := map[time.Duration]bool{}
	l.listen(func(r io.ReadWriter) {
		for due, err := readMessage(r); err == nil; due, err = readMessage(r) {
			mu.Lock()
			repeated := heard[due]
			heard[due] = true
			mu.Unlock()
			if repeated || due < bell {
				continue
			}
			into := later
			if due < bell+2*time.Second {
				into = first
			}
			into.add(time.Since(epoch) - due - *roundTrip/2)
			unheard.Done()
		}
	})
	queues := []chan []byte{l.sender()}
	if l.way.has("twice") {
		time.Sleep(*quiet / 4) // which keeps the two cycles apart
		queues = append(queues, l.sender())
	}
	for due := time.Since(epoch); due < bell+*busy; {
		now := p.quiet
		if due >= bell {
			now = p.busy
			unheard.Add(1)
		}
		time.Sleep(due - time.Since(epoch))
		for _, queue := range queues {
			queue <- message(now.bytes, due)
		}
		if next := due + now.every; due < bell {
			due = min(next, bell)
		} else {
			due = next
		}
	}
	unheard.Wait()
}

// sender connects, and returns a queue that is written to the connection.
func (l *link) sender() chan []byte {
	open, _ := l.dial()
	queue, w := make(chan []byte, 1<<16), open()
	if l.way.has("warm") {
		queue <- message(warmBytes, 0)
	}
	go func() {
		for m := range queue {
			if l.way.has("apart") {
				w.Close()
				w = open()
			}
			must(w.Write(m))
		}
	}()
	return queue
}

// oneShots connects again and again, to send a claim and read a certificate, and notes how long it all takes.
func (l *link) oneShots(into *sample) {
	l.listen(func(rw io.ReadWriter) {
		for _, err := readMessage(rw); err == nil; _, err = readMessage(rw) {
			rw.Write(message(3300, 0))
		}
	})
	for end := time.Now().Add(*busy); time.Now().Before(end); {
		began := time.Now()
		open, hangUp := l.dial()
		rw := open()
		must(rw.Write(message(300, 0)))
		must(readMessage(rw))
		into.add(time.Since(began))
		hangUp()
	}
}
