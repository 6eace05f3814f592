package dns

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"time"
)

// A cookie (RFC 7873) shows that a query over UDP really comes from its source address, since only that address was sent it.
const (
	clientCookieSize = 8
	serverCookieSize = 16 // the time, and a MAC of it, the client's cookie and the client's address
	// A cookie is good for cookieLife, and may come from a gateway with the same key whose clock is ahead by cookieSkew.
	cookieLife, cookieSkew = time.Hour, 5 * time.Minute
)

// A cookieSecret makes and checks server cookies.
type cookieSecret [sha256.Size]byte

// cookieSecret derives the secret for cookies from the DNSSEC key. So cookies outlast a restart, and work at every
// gateway that has the key.
func (k *Key) cookieSecret() cookieSecret {
	return sha256.Sum256(append([]byte("ark/dns-cookie\x00"), k.secret...))
}

// isCookie reports whether an option's data has a lawful length.
func isCookie(data []byte) bool {
	return len(data) == clientCookieSize || len(data) >= 16 && len(data) <= 40
}

// issue returns the client's part of cookie, followed by a new server's part.
func (s *cookieSecret) issue(cookie []byte, addr netip.Addr, at time.Time) []byte {
	cookie = binary.BigEndian.AppendUint32(cookie[:clientCookieSize:clientCookieSize], uint32(at.Unix()))
	mac := hmac.New(sha256.New, s[:])
	mac.Write(cookie)
	mac.Write(addr.AsSlice())
	return mac.Sum(cookie)[:clientCookieSize+serverCookieSize]
}

func (s *cookieSecret) valid(cookie []byte, addr netip.Addr, now time.Time) bool {
	if len(cookie) != clientCookieSize+serverCookieSize {
		return false
	}
	issued := time.Unix(int64(binary.BigEndian.Uint32(cookie[clientCookieSize:])), 0)
	age := now.Sub(issued)
	return age > -cookieSkew && age < cookieLife && hmac.Equal(cookie, s.issue(cookie, addr, issued))
}
