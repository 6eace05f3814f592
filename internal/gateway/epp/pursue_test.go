package epp_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/ark-registry/ark/cert"
)

func TestAWriteIsConfirmedOnlyOnceItsCertificateIsKept(t *testing.T) {
	var tries atomic.Int64
	r := newRegistrar(t, func(r *registrar) {
		r.cfg.Keep = func(*cert.Certified) error {
			if tries.Add(1) == 1 {
				return errors.New("the disk is full")
			}
			return nil
		}
	})
	if r.want(1000, domain("create", "shop.ark", "")); tries.Load() != 2 {
		t.Errorf("the certificate has been offered %d times", tries.Load())
	}
}
