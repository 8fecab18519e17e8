//go:build !linux

package uring

import "errors"

// A Ring cannot be had on this system.
type Ring struct{}

// New always fails.
func New(int) (*Ring, error) { return nil, errors.ErrUnsupported }

func (*Ring) Start(...Write) bool            { return false }
func (*Ring) Ended() (ended bool, err error) { return false, nil }
func (*Ring) Close()                         {}

// OpenDirect means nothing here.
const OpenDirect = 0
