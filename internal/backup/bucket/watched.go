package bucket

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	// stallTime is how long the storage may make no progress. Time spent on the caller's side does not count.
	// A gateway or a mount may take in a whole part, and then be silent until it has passed that on.
	stallTime = time.Minute

	// mostCalls bounds the calls to storage in this process. One that is stuck in a mount keeps a thread.
	mostCalls = 256

	downloadBytes = 64 << 10
)

var (
	// ErrStalled is the ErrTemporary of storage that hangs.
	ErrStalled = fmt.Errorf("%w: it has made no progress for %v", ErrTemporary, stallTime)
	calls      = make(chan struct{}, mostCalls)
)

// watched is a Bucket whose calls return when their context ends or the storage stalls, even if the storage's own never do.
type watched struct{ Bucket }

// A watchdog ends its context if a call stalls.
type watchdog struct {
	ctx   context.Context
	end   context.CancelCauseFunc
	timer *time.Timer // Runs while the storage is being waited for.
}

type watchdogKey struct{}

func newWatchdog(ctx context.Context) *watchdog {
	w := new(watchdog)
	w.ctx, w.end = context.WithCancelCause(context.WithValue(ctx, watchdogKey{}, w))
	w.timer = time.AfterFunc(stallTime, func() { w.end(ErrStalled) })
	return w
}

// advance notes that the call with this context has made progress.
func advance(ctx context.Context) {
	if w, ok := ctx.Value(watchdogKey{}).(*watchdog); ok {
		w.timer.Reset(stallTime)
	}
}

// await runs call, and leaves it behind if the watchdog's context ends first.
func await[T any](w *watchdog, call func() (T, error)) (none T, err error) {
	w.timer.Reset(stallTime)
	defer w.timer.Stop()
	select {
	case calls <- struct{}{}:
	default:
		return none, fmt.Errorf("%w: %d calls to storage are stuck", ErrTemporary, mostCalls)
	}
	type outcome struct {
		result T
		err    error
	}
	done := make(chan outcome, 1)
	go func() {
		result, err := call()
		<-calls
		done <- outcome{result, err}
	}()
	select {
	case o := <-done:
		if o.err == nil || w.ctx.Err() == nil {
			return o.result, o.err
		}
	case <-w.ctx.Done():
	}
	return none, context.Cause(w.ctx)
}

func (b watched) Put(ctx context.Context, name string, content Content) error {
	w := newWatchdog(ctx)
	defer w.end(nil)
	source := &upload{watchdog: w}
	source.from.Store(new(content.ReadSeeker))
	defer source.from.Store(nil)
	content.ReadSeeker = source
	_, err := await(w, func() (any, error) { return nil, b.Bucket.Put(w.ctx, name, content) })
	return err
}

// An upload counts each read of its content as progress.
type upload struct {
	*watchdog
	from atomic.Pointer[io.ReadSeeker] // Nil once Put has returned, so that a call that is stuck does not keep the content.
}

func (u *upload) Read(p []byte) (int, error) {
	from := u.from.Load()
	if from == nil {
		return 0, io.ErrClosedPipe
	}
	u.timer.Stop()
	defer u.timer.Reset(stallTime)
	return (*from).Read(p)
}

func (u *upload) Seek(offset int64, whence int) (int64, error) {
	from := u.from.Load()
	if from == nil {
		return 0, io.ErrClosedPipe
	}
	return (*from).Seek(offset, whence)
}

func (b watched) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	w := newWatchdog(ctx)
	file, err := await(w, func() (io.ReadCloser, error) { return b.Bucket.Get(w.ctx, name) })
	if err != nil {
		w.end(nil)
		return nil, err
	}
	return &watchedFile{w, file, make([]byte, downloadBytes)}, nil
}

type watchedFile struct {
	*watchdog
	file io.ReadCloser
	buf  []byte // A read that is left behind must not write to the caller's.
}

func (f *watchedFile) Read(p []byte) (int, error) {
	if f.ctx.Err() != nil {
		return 0, context.Cause(f.ctx)
	}
	buf := f.buf[:min(len(p), len(f.buf))]
	n, err := await(f.watchdog, func() (int, error) { return f.file.Read(buf) })
	return copy(p, buf[:n]), err
}

func (f *watchedFile) Close() error {
	defer f.end(nil)
	_, err := await(f.watchdog, func() (any, error) { return nil, f.file.Close() })
	return err
}

func (b watched) List(ctx context.Context) (map[string]int64, error) {
	w := newWatchdog(ctx)
	defer w.end(nil)
	return await(w, func() (map[string]int64, error) { return b.Bucket.List(w.ctx) })
}

func (b watched) Remove(ctx context.Context, name string) error {
	w := newWatchdog(ctx)
	defer w.end(nil)
	_, err := await(w, func() (any, error) { return nil, b.Bucket.Remove(w.ctx, name) })
	return err
}
