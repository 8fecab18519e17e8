package workload

import (
	"math/bits"
	"sync"
)

// This file recycles operations and their values. A load that made garbage of them would measure its own collections.

var (
	spareOps = sync.Pool{New: func() any { return new(Op) }}

	// spareValues holds a *[]byte of 1<<i bytes at i, so that no small value pins the room of a large one.
	spareValues [bits.UintSize]sync.Pool
)

// maxTextBytes holds any key of the workload, or a number in decimal.
const maxTextBytes = 32

// An opRoom is what the slices of an Op's Request point into.
type opRoom struct {
	key, end, number, expectedNumber [maxTextBytes]byte
	value, expected                  *[]byte
}

func newOp() *Op { return spareOps.Get().(*Op) }

// lendValue is value in memory that is used again. It leaves that in held, for Release.
func (w *Workload) lendValue(held **[]byte, it item, v version) []byte {
	size, body := w.shape(it, v)
	class := bits.Len(uint(size - 1))
	*held, _ = spareValues[class].Get().(*[]byte)
	if *held == nil {
		*held = new(make([]byte, 1<<class))
	}
	return w.fill((**held)[:size], it, v, body)
}

// Release gives up op and the slices of its Request, for later operations. It may follow Finish.
func (op *Op) Release() {
	for _, held := range [...]*[]byte{op.room.value, op.room.expected} {
		if held != nil {
			spareValues[bits.Len(uint(len(*held)-1))].Put(held)
		}
	}
	*op = Op{scan: scanView{shipments: op.scan.shipments[:0]}}
	spareOps.Put(op)
}
