package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const logSize = 64 << 20

// A ringLog makes appends durable in groups, overwriting one ready-made file.
type ringLog struct {
	wake    chan struct{}
	mu      sync.Mutex
	queued  []byte
	waiters []func()
}

func openLog(path string) *ringLog {
	check(os.WriteFile(path, make([]byte, logSize), 0o600))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	check(err)
	check(file.Sync())
	l := &ringLog{wake: make(chan struct{}, 1)}
	go func() {
		var out []byte
		var waiters []func()
		var offset int64
		for range l.wake {
			l.mu.Lock()
			out, l.queued = l.queued, out[:0]
			waiters, l.waiters = l.waiters, waiters[:0]
			l.mu.Unlock()
			if len(out) == 0 {
				continue
			}
			_, err := file.WriteAt(out, offset)
			check(err)
			check(syncData(file))
			offset = (offset + int64(len(out))) % (logSize / 2)
			for _, durable := range waiters {
				durable()
			}
		}
	}()
	return l
}

func (l *ringLog) append(body []byte, durable func()) {
	l.mu.Lock()
	l.queued = append(l.queued, body...)
	l.waiters = append(l.waiters, durable)
	l.mu.Unlock()
	signal(l.wake)
}

// A quorum answers each write once two of its three copies are durable.
type quorum struct {
	mu      sync.Mutex
	last    uint64
	pending map[uint64]pendingWrite
}

type pendingWrite struct {
	client *link
	token  uint64
	copies int
}

func (q *quorum) begin(client *link, token uint64) uint64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.last++
	q.pending[q.last] = pendingWrite{client: client, token: token}
	return q.last
}

func (q *quorum) durable(id uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	w, ok := q.pending[id]
	if !ok {
		return
	}
	w.copies++
	if w.copies < 2 {
		q.pending[id] = w
		return
	}
	delete(q.pending, id)
	w.client.send(kindWrite, w.token, nil)
}

func runNode(addrs []string, id int, dir string, scatter, size int, linger, length time.Duration) {
	listener, err := net.Listen("tcp", addrs[id])
	check(err)
	path := filepath.Join(dir, fmt.Sprintf("floor-%d.log", id))
	disk := openLog(path)
	defer os.Remove(path)

	writes := &quorum{pending: map[uint64]pendingWrite{}}
	if scatter == 0 {
		scatter = len(addrs) - 1
	}
	followers := make([]*link, scatter)
	for i := range followers {
		followers[i] = dial(addrs[(id+1+i)%len(addrs)], linger)
		go followers[i].receive(func(_ byte, write uint64, _ []byte) { writes.durable(write) })
	}

	value := make([]byte, size)
	serve := func(from *link) {
		from.receive(func(kind byte, token uint64, body []byte) {
			switch kind {
			case kindRead:
				from.send(kindRead, token, value)
			case kindReplicate:
				disk.append(body, func() { from.send(kindReplicate, token, nil) })
			case kindWrite:
				write := writes.begin(from, token)
				first := rand.IntN(scatter)
				followers[first].send(kindReplicate, write, body)
				followers[(first+1)%scatter].send(kindReplicate, write, body)
				disk.append(body, func() { writes.durable(write) })
			}
		})
	}
	time.AfterFunc(length, func() { listener.Close() })
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go serve(newLink(conn, linger))
	}
}
