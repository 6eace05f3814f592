package transport

import (
	"crypto/tls"
	"net"
	"testing"
)

// BenchmarkHandshake measures both ends together, for each key exchange that a client might offer.
func BenchmarkHandshake(b *testing.B) {
	for _, exchange := range []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256} {
		b.Run(exchange.String(), func(b *testing.B) {
			names := protocols(registry, spoken, 0)
			server, client := config(&serverKey, nil, names...), config(nil, nil, names...)
			client.CurvePreferences = []tls.CurveID{exchange}
			if exchange == tls.X25519MLKEM768 {
				client.CurvePreferences = nil // which offers it first, as peers do
			}
			b.ReportAllocs()
			for b.Loop() {
				near, far := net.Pipe()
				accepted := make(chan error)
				go func() {
					_, err := handshake(b.Context(), far, registry, server, tls.Server)
					accepted <- err
				}()
				if _, err := handshake(b.Context(), near, registry, client, tls.Client); err != nil || <-accepted != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
