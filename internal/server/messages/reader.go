package messages

import (
	"bytes"
	"errors"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
)

// ErrGap says that a Reader has missed messages. It goes on from the log's end.
var ErrGap = errors.New("published messages have been missed")

// A Reader follows the log, from where that ends when it is first read. What it has missed shows in the log itself, so it relies on no clock.
type Reader struct {
	// Do makes a request, and returns an error unless the answer is OK or No.
	Do func(wire.Request) (wire.Response, error)
	// Deliver is given each message. Its arguments last only for the call.
	Deliver func(channel, message []byte)

	at    position
	begun bool
}

// CatchUp delivers all that the log has as it begins. After an error the next call goes on where this one has stopped.
func (r *Reader) CatchUp() error {
	resp, err := r.get(EndKey)
	if err != nil {
		return err
	}
	end := positionIn(resp.Value)
	if !r.begun {
		r.at, r.begun = end, true
	} else if r.at == (position{}) {
		r.at.epoch = end.epoch
	}
	for r.at.number < end.number && err == nil {
		err = r.readPage(end.number)
	}
	if err == ErrGap || err == nil && r.at != end {
		r.at, err = end, ErrGap
	}
	return err
}

func (r *Reader) get(key []byte) (wire.Response, error) {
	return r.Do(wire.Request{Op: wire.Get, Key: key, Options: wire.Options{Flags: wire.Raw}})
}

func (r *Reader) readPage(last uint64) error {
	epoch := r.at.epoch
	scan := wire.Request{Op: wire.Scan, Key: r.at.nextKey(), End: position{epoch, last}.nextKey(), Options: wire.Options{Flags: wire.Raw}}
	page, err := r.Do(scan)
	for err == nil && len(page.Pairs) == 0 {
		if len(page.Resume) == 0 {
			return ErrGap
		}
		scan.Key = page.Resume
		page, err = r.Do(scan)
	}
	for i := 0; i < len(page.Pairs) && err == nil && r.at.epoch == epoch; i++ {
		if !bytes.Equal(page.Pairs[i].Key, r.at.nextKey()) {
			return ErrGap
		}
		err = r.take(page.Pairs[i].Value)
	}
	return err
}

// take passes the next entry, or else delivers none of it.
func (r *Reader) take(entry []byte) error {
	var batch []byte
	switch e := codec.NewReader(entry); codec.Uint[uint32](e) {
	case ofBatch:
		batch = e.Rest()
	case ofParcel:
		resp, err := r.get(parcelKey(e.Fixed()))
		if err != nil {
			return err
		} else if resp.Code != wire.OK {
			return ErrGap
		}
		batch = resp.Value
	case ofJump:
		r.at.epoch = e.Fixed()
	default:
		single := codec.NewReader(entry)
		r.Deliver(single.Bytes(), single.Rest())
	}
	for channel, message := range Each(batch) {
		r.Deliver(channel, message)
	}
	r.at.number++
	return nil
}
