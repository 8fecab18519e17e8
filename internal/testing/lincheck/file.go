package lincheck

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/drover-kv/drover/internal/base/wire"
)

// A File collects operations on disk, from any number of goroutines, so that a
// long history takes no memory while it grows and can be checked again later. Each
// is a line of JSON, so keys and values must be text.
type File struct {
	mu   sync.Mutex
	file *os.File
	buf  *bufio.Writer
	err  error // The first. A history with a hole in it proves nothing.
}

// Create starts an empty history at path.
func Create(path string) (*File, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &File{file: file, buf: bufio.NewWriterSize(file, 64<<10)}, nil
}

// Add records op, in any order. Close reports a failure to.
func (f *File) Add(op Op) {
	line, err := json.Marshal(&op)
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil {
		_, err = f.buf.Write(append(line, '\n'))
	}
	if f.err == nil {
		f.err = err
	}
}

// Close returns nil if the file holds all that has been added.
func (f *File) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return errors.Join(f.err, f.buf.Flush(), f.file.Close())
}

// Load reads what a File wrote.
func Load(path string) ([]Op, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var record Record
	in := json.NewDecoder(file)
	in.DisallowUnknownFields()
	for line := 1; ; line++ {
		var op Op
		if err := in.Decode(&op); errors.Is(err, io.EOF) {
			return record.Ops(), nil
		} else if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, line, err)
		} else if op.Kind < wire.Get || op.Kind > wire.Increment || op.Outcome > NotApplied {
			return nil, fmt.Errorf("%s, line %d: not an operation", path, line)
		}
		record.Add(op)
	}
}
