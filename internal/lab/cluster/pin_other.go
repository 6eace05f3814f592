//go:build !linux

package cluster

import "errors"

var errNoPinning = errors.New("pinning cores needs Linux")

func allowedCores() ([]int, error) { return nil, errNoPinning }

func confine([]int) error { return errNoPinning }
