package transport

import (
	"bytes"
	"crypto/rand"
	"runtime"
	"testing"
)

func TestALargeFrameMakesNoGarbageUntilItIsWhole(t *testing.T) {
	const size, tries = 1<<20 + 1, 100
	body := make([]byte, size)
	rand.Read(body)
	f, sent := newFrames(), new(bytes.Buffer)
	f.next()
	f.buf = append(f.buf, body...)
	if err := f.writeTo(sent); err != nil {
		t.Fatal(err)
	}
	read := func(input []byte) ([]byte, error) {
		return (&frameReader{from: bytes.NewReader(input), limit: maxRequestFrame}).read()
	}
	whole, err := read(sent.Bytes())

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range tries {
		if _, err := read(sent.Bytes()[:sent.Len()-1]); err == nil {
			t.Fatal("an unfinished frame was read")
		}
	}
	runtime.ReadMemStats(&after)
	// Under the race detector, a pool drops a quarter of what it is given.
	if each := (after.TotalAlloc - before.TotalAlloc) / tries; each > size/2 {
		t.Errorf("each unfinished frame allocated %d bytes", each)
	}
	if err != nil || !bytes.Equal(whole, body) {
		t.Errorf("the whole frame was not read as it was sent: %v", err)
	}
}
