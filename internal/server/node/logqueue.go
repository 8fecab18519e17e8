package node

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// logQueueBytes holds some thousands of lines, for a reader that falls behind for a while.
	logQueueBytes = 1 << 20

	// logFlushTime is the longest that a node which ends waits for its log's reader.
	logFlushTime = time.Second
)

// A LogQueue is an io.Writer that never waits and never fails, so that nothing that happens to a log holds up its node.
// It drops the lines that find it full, or that its destination refuses. Those of the audit have room of their own: see Config.audit.
type LogQueue struct {
	to   io.Writer
	lost atomic.Int64
	torn bool // The destination took only a part of a line. Only drain uses it.

	mu      sync.Mutex
	lines   []queuedLine
	bytes   int                    // Of those that have no share.
	shares  map[string]*auditShare // By credential.
	drained chan struct{}          // Closed when drain ends. Nil while it does not run.
}

type queuedLine struct {
	text []byte
	room *int // What counts its bytes.
}

// NewLogQueue returns a LogQueue that passes each line on as soon as it can.
func NewLogQueue(to io.Writer) *LogQueue { return &LogQueue{to: to, shares: map[string]*auditShare{}} }

// Write takes one line.
func (q *LogQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes >= logQueueBytes {
		q.lost.Add(1)
	} else {
		q.add(bytes.Clone(line), &q.bytes)
	}
	return len(line), nil
}

func (q *LogQueue) add(line []byte, room *int) {
	q.lines = append(q.lines, queuedLine{line, room})
	*room += len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
}

func (q *LogQueue) drain() {
	for line, more := q.next(); more; line, more = q.next() {
		if q.torn {
			line = append([]byte{'\n'}, line...)
		}
		n, err := q.to.Write(line)
		if n > 0 {
			q.torn = line[n-1] != '\n'
		}
		if err != nil {
			q.lost.Add(1)
		}
	}
}

func (q *LogQueue) next() (line []byte, more bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.lines) == 0 {
		close(q.drained)
		q.lines, q.drained = nil, nil
		return nil, false
	}
	first := q.lines[0]
	q.lines[0], q.lines = queuedLine{}, q.lines[1:]
	*first.room -= len(first.text)
	return first.text, true
}

// Flush waits until the queue is empty, or for logFlushTime.
func (q *LogQueue) Flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(logFlushTime):
		}
	}
}

// Lost returns how many lines have been dropped. A nil LogQueue has dropped none.
func (q *LogQueue) Lost() int64 {
	if q == nil {
		return 0
	}
	return q.lost.Load()
}
