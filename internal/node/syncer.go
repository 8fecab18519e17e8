package node

import "github.com/drover-kv/drover/internal/poll"

// A syncer is the goroutine that writes and syncs the Raft log, one batch at a time.
//
// Between batches it sleeps in the kernel, and not on a channel. Go would queue a goroutine
// that the loop wakes behind the loop itself, which goes on to wait for that very sync. Another
// thread takes it from there only after a sleep. See journal/log-sync.md.
type syncer struct {
	next    chan func() // Never waited on.
	wake    *poll.Signal
	stopped chan struct{}
}

func newSyncer() (*syncer, error) {
	wake, err := poll.NewSignal()
	if err != nil {
		return nil, err
	}
	s := &syncer{next: make(chan func(), 1), wake: wake, stopped: make(chan struct{})}
	go s.run()
	return s, nil
}

func (s *syncer) run() {
	defer close(s.stopped)
	for {
		select {
		case job, open := <-s.next:
			if !open {
				return
			}
			job()
		default:
			s.wake.Wait()
			s.wake.Clear()
		}
	}
}

// start has job run. It does not block, provided that the previous job has begun.
func (s *syncer) start(job func()) {
	s.next <- job
	s.wake.Raise()
}

// close waits for the jobs that were started. No start may follow it.
func (s *syncer) close() {
	close(s.next)
	s.wake.Raise()
	<-s.stopped
}
