//go:build !linux

package dnstest

import "testing"

// Isolated skips the test, since only Linux can give it a network of its own.
func Isolated(t *testing.T, _ func(*testing.T)) { t.Skip("this test needs Linux's namespaces") }
