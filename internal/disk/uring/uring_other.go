//go:build !linux

package uring

import "errors"

// A Ring cannot be had on this system.
type Ring struct{}

// New always fails.
func New(int) (*Ring, error) { return nil, errors.ErrUnsupported }

func (*Ring) Start(func(error), ...Write) bool { return false }
func (*Ring) Reap()                            {}
func (*Ring) Close()                           {}
