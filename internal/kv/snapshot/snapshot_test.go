package snapshot

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/virtual"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/engine/memengine"
	"github.com/drover-kv/drover/internal/kv/snapshot/flow"
	"github.com/drover-kv/drover/internal/kv/snapshot/pace"
)

// scenario runs f on a fake clock, with node 1 to send and node 2 to receive.
func scenario(t *testing.T, f func(t *testing.T, n *network, from, to *peer)) {
	virtual.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		f(t, n, n.add(1), n.add(2))
	})
}

func succeeds(t testing.TB, sends ...*send) {
	t.Helper()
	for _, s := range sends {
		if err := <-s.ended; err != nil {
			t.Fatal(err)
		}
	}
}

func fails(t *testing.T, s *send, with string) {
	t.Helper()
	if err := <-s.ended; err == nil || !strings.Contains(err.Error(), with) {
		t.Fatalf("ended with %v, want %q", err, with)
	}
}

func between(t *testing.T, start time.Time, least, most time.Duration) {
	t.Helper()
	if took := time.Since(start); took < least || took > most {
		t.Errorf("took %v of the fake clock, want %v to %v", took, least, most)
	}
}

func TestSnapshotsOfAnyShapeShareAConnection(t *testing.T) {
	scenario(t, func(t *testing.T, n *network, from, to *peer) {
		for i, data := range []pattern{{}, {pairs: 9000}, {pairs: 570, valueBytes: 1000}, {pairs: 3, valueBytes: wire.MaxValueBytes}} {
			id := ranges.RangeID(i + 2)
			succeeds(t, from.offer(id, 2, data, ranges.Balance))
			to.holds(id, data)
		}
		if n.dials != 1 {
			t.Errorf("%d connections", n.dials)
		}
		n.cut() // As when the receiver restarts.
		succeeds(t, from.offer(9, 2, megabytes(1), ranges.Balance))
	})
}

func TestDataIsOpenedOnlyAfterTheGrant(t *testing.T) {
	scenario(t, func(t *testing.T, _ *network, from, to *peer) {
		to.refusal = errNotNeeded
		declined := from.offer(2, 2, megabytes(1), ranges.Balance)
		succeeds(t, declined)
		to.do(func() { to.refusal = errors.New("busy splitting") })
		refused := from.offer(3, 2, megabytes(1), ranges.Balance)
		fails(t, refused, "busy splitting")
		if declined.opened || refused.opened {
			t.Error("opened")
		}
		fails(t, from.offer(4, 7, megabytes(1), ranges.Balance), "snapshot to n7")
	})
}

func TestADiskTakesNoSnapshotThatItHasNoRoomFor(t *testing.T) {
	scenario(t, func(t *testing.T, _ *network, from, to *peer) {
		to.room.Store(30 << 20)
		fails(t, from.offer(2, 2, megabytes(40), ranges.Repair), "no room")
		first := from.offer(3, 2, megabytes(20), ranges.Balance)
		synctest.Wait()
		fails(t, from.offer(4, 2, megabytes(20), ranges.Balance), "no room") // The room is spoken for.
		to.room.Store(-1)
		fails(t, first, "no room")
		to.holdsNothing()
		to.do(func() {
			if to.noRoom != 3 {
				t.Errorf("the store was told of %d refusals", to.noRoom)
			}
		})
	})
}

func TestANearlyFullDiskTakesASnapshotForItsOwnVoter(t *testing.T) {
	scenario(t, func(t *testing.T, _ *network, from, to *peer) {
		to.cfg.Room = func() ranges.Room { return ranges.Room{Free: 300 << 20, Margin: 512 << 20, Reserve: 256 << 20} }
		fails(t, from.offer(2, 2, megabytes(20), ranges.Balance), "no room")
		desc := ranges.InitialDescriptor(3, 1, 2, 3)
		o := wire.Offer{Desc: desc, From: desc.Replicas[0], To: desc.Replicas[1], Bytes: 20 << 20, Priority: ranges.Repair}
		succeeds(t, from.start(o, func() engine.View { return megabytes(20) }))
	})
}

func TestBadSnapshotIsNeverStored(t *testing.T) {
	at := func(target int, change func([]byte) []byte) func(bool, int, []byte) []byte {
		return func(toReceiver bool, offset int, b []byte) []byte {
			if toReceiver && offset <= target && target < offset+len(b) {
				return change(b)
			}
			return b
		}
	}
	for name, tamper := range map[string]func(bool, int, []byte) []byte{
		"flipped bit":    at(300_000, func(b []byte) []byte { b[len(b)/2] ^= 1; return b }),
		"lost frame":     at(300_000, func([]byte) []byte { return nil }),
		"repeated frame": at(300_000, func(b []byte) []byte { return append(b, b...) }),
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, n *network, from, to *peer) {
				n.tamper = tamper
				fails(t, from.offer(2, 2, megabytes(2), ranges.Balance), "damaged")
				to.holdsNothing()
			})
		})
	}
	scenario(t, func(t *testing.T, _ *network, from, to *peer) {
		// The chunks before the error end exactly with a pair, and look complete.
		torn := pattern{pairs: 1, valueBytes: chunkBytes - 21, err: errors.New("bad block")}
		fails(t, from.offer(2, 2, torn, ranges.Balance), "bad block")
		narrow := newOffer(3, 1, 2, 0, ranges.Balance)
		narrow.Desc.Span.End = "k000000005"
		fails(t, from.start(narrow, func() engine.View { return megabytes(1) }), "outside")
		fails(t, from.start(newOffer(4, 9, 2, 0, ranges.Balance), nil), "in the name of")
		synctest.Wait()
		to.holdsNothing()
	})
}

func TestEitherEndSetsThePace(t *testing.T) {
	for _, atSender := range []bool{true, false} {
		scenario(t, func(t *testing.T, n *network, from, to *peer) {
			slow := to
			if atSender {
				slow = from
			}
			slow.SetRate(2 << 20)
			start := time.Now()
			succeeds(t, from.offer(2, 2, megabytes(10), ranges.Balance), from.offer(3, 2, megabytes(10), ranges.Balance))
			between(t, start, 9900*time.Millisecond, 10500*time.Millisecond)
		})
	}
}

// A streamCounter counts the stages that have begun and are not yet whole.
type streamCounter struct {
	engine.Engine
	mu         sync.Mutex
	open, most int
}

type countedStage struct {
	engine.Stage
	counter *streamCounter
}

func (c *streamCounter) add(n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open += n
	c.most = max(c.most, c.open)
}

func (c *streamCounter) Stage(id ranges.RangeID) engine.Stage {
	c.add(1)
	return countedStage{c.Engine.Stage(id), c}
}

func (s countedStage) Prepare(records []engine.Record) error {
	defer s.counter.add(-1)
	return s.Stage.Prepare(records)
}

func TestOnlySilenceEndsATransfer(t *testing.T) {
	for _, atSender := range []bool{true, false} {
		scenario(t, func(t *testing.T, n *network, from, _ *peer) {
			streams := &streamCounter{Engine: memengine.New()}
			to := newPeer(t, 2, streams, nil)
			n.peers[2] = to
			map[bool]*peer{true: from, false: to}[atSender].SetRate(2 << 10) // A chunk in 32 s.
			other := n.add(3)
			other.SetRate(2 << 10)
			var sends []*send
			for id := range ranges.RangeID(3 * flow.MaxStreams) { // They queue at both ends.
				sender := []*peer{from, from, other}[id%3]
				sends = append(sends, sender.offer(id+2, 2, pattern{pairs: 100, valueBytes: 1000}, ranges.Balance))
			}
			succeeds(t, sends...)
			for _, s := range sends {
				if s.longest > 3*KeepAlive {
					t.Errorf("the store heard of no progress for %v", s.longest)
				}
			}
			if streams.most != flow.MaxStreams {
				t.Errorf("%d streams at once", streams.most)
			}
		})
	}
	scenario(t, func(t *testing.T, n *network, from, to *peer) {
		var silent atomic.Bool
		n.tamper = func(_ bool, offset int, b []byte) []byte {
			if silent.Load() || offset > 1<<20 {
				silent.Store(true)
				return nil
			}
			return b
		}
		start := time.Now()
		if err := <-from.offer(2, 2, megabytes(4), ranges.Balance).ended; !errors.Is(err, os.ErrDeadlineExceeded) && !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Error(err)
		}
		between(t, start, SilenceTimeout, SilenceTimeout+time.Second)
		to.holdsNothing()
	})
}

// A cut may be one way only, and swallows the other end's hanging up too.
func TestEitherEndGivesUpOnSilenceByItself(t *testing.T) {
	for _, toReceiver := range []bool{true, false} {
		scenario(t, func(t *testing.T, n *network, from, to *peer) {
			var silent atomic.Bool
			n.tamper = func(direction bool, _ int, b []byte) []byte {
				if silent.Load() && direction == toReceiver {
					return nil
				}
				return b
			}
			to.SetRate(1 << 20)
			s := from.offer(2, 2, megabytes(40), ranges.Balance)
			time.Sleep(3 * time.Second)
			silent.Store(true)
			lost := time.Now()
			fails(t, s, "timeout")
			between(t, lost, SilenceTimeout-KeepAlive, SilenceTimeout)
			synctest.Wait()
			to.awaitsNothing()
		})
	}
}

// A stuck is a view whose disk stops.
type stuck struct{ pattern }

func (stuck) Scan(func(key, value []byte) bool) error {
	time.Sleep(time.Minute)
	return nil
}

func TestASenderStuckOnItsDiskLosesItsPlace(t *testing.T) {
	scenario(t, func(t *testing.T, _ *network, from, to *peer) {
		s := from.start(newOffer(2, 1, 2, 0, ranges.Repair), func() engine.View { return stuck{} })
		time.Sleep(SilenceTimeout + KeepAlive)
		to.awaitsNothing()
		fails(t, s, "snapshot to n2")
		to.holdsNothing()
	})
}

// A slowDisk takes long over the first pair of a snapshot, and again over its commit.
type slowDisk struct {
	engine.Engine
	takes time.Duration
}

type slowStage struct {
	engine.Stage
	add, commit time.Duration
}

func (d slowDisk) Stage(id ranges.RangeID) engine.Stage {
	return &slowStage{d.Engine.Stage(id), d.takes, d.takes}
}

func (s *slowStage) Add(key, value []byte) error {
	time.Sleep(s.add)
	s.add = 0
	return s.Stage.Add(key, value)
}

func (s *slowStage) Commit(records []engine.Record) (engine.Home, error) {
	time.Sleep(s.commit)
	return s.Stage.Commit(records)
}

func TestAReceiversDiskMayBeSlowButNotStuck(t *testing.T) {
	scenario(t, func(t *testing.T, n *network, from, _ *peer) {
		n.peers[3] = newPeer(t, 3, slowDisk{memengine.New(), DiskTimeout - time.Second}, nil)
		n.peers[4] = newPeer(t, 4, slowDisk{memengine.New(), time.Minute}, nil)
		succeeds(t, from.offer(2, 3, megabytes(4), ranges.Balance))
		start := time.Now()
		fails(t, from.offer(3, 4, megabytes(4), ranges.Balance), "timeout")
		between(t, start, DiskTimeout, DiskTimeout+2*SilenceTimeout)
	})
}

func TestRepairOvertakesASlowRebalance(t *testing.T) {
	scenario(t, func(t *testing.T, _ *network, from, to *peer) {
		to.SetRate(4 << 20)
		var balancing []*send
		for id := range ranges.RangeID(flow.MaxStreams + 2) {
			balancing = append(balancing, from.offer(id+10, 2, megabytes(20), ranges.Balance))
		}
		time.Sleep(time.Second)
		if stats := to.Stats(); stats.Receiving != flow.MaxLargeStreams {
			t.Errorf("%+v", stats)
		}
		start := time.Now()
		succeeds(t, from.offer(2, 2, megabytes(20), ranges.Repair))
		between(t, start, 5*time.Second, 5500*time.Millisecond) // Alone, it would take 5 s.

		from.do(func() {
			for _, s := range balancing {
				s.cancelled = true
			}
		})
		start = time.Now()
		for _, s := range balancing {
			fails(t, s, ErrUnwanted.Error())
		}
		between(t, start, 0, 2*time.Second)
	})
}

// With its share of the pace, behind these repairs, it would take over 10 s.
func TestARescueWaitsNeitherForRepairsNorForThePace(t *testing.T) {
	scenario(t, func(t *testing.T, _ *network, from, to *peer) {
		from.SetRate(10 << 20)
		to.SetRate(10 << 20)
		var repairs []*send
		for id := range ranges.RangeID(flow.MaxStreams + 2) {
			repairs = append(repairs, from.offer(id+10, 2, megabytes(12), ranges.Repair))
		}
		time.Sleep(time.Second)
		start := time.Now()
		o := newOffer(2, 1, 2, 12<<20, ranges.Repair)
		o.Priority = ranges.Rescue
		succeeds(t, from.start(o, func() engine.View { return megabytes(12) }))
		between(t, start, 0, 100*time.Millisecond)
		for _, s := range repairs {
			succeeds(t, s)
		}
		between(t, start, 10*time.Second, 12*time.Second) // They keep to the pace.
	})
}

// Each connection carries 16 MB/s. On a real link, each would take its share from the voters' new entries.
func TestRescuesOfOneNodesVotersUseOneConnectionAtATime(t *testing.T) {
	scenario(t, func(t *testing.T, n *network, from, _ *peer) {
		n.perByte = 62 * time.Nanosecond
		start := time.Now()
		var rescues []*send
		for id := range ranges.RangeID(4) {
			o := newOffer(id+2, 1, 2, 12<<20, ranges.Repair)
			o.Priority, o.To.Role = ranges.Rescue, ranges.Voter
			rescues = append(rescues, from.start(o, func() engine.View { return megabytes(12) }))
		}
		for _, s := range rescues {
			succeeds(t, s)
			if s.longest > 2*KeepAlive {
				t.Errorf("its store heard nothing for %v, and so invited no voter", s.longest)
			}
		}
		between(t, start, 2700*time.Millisecond, 3300*time.Millisecond)
	})
}

func TestASlowDiskSlowsAStreamThatStillEnds(t *testing.T) {
	scenario(t, func(t *testing.T, _ *network, from, to *peer) {
		from.serveClients()
		s := from.offer(2, 2, megabytes(120), ranges.Balance)
		for range 200 {
			to.ObserveSync(50 * time.Millisecond)
			time.Sleep(10 * time.Millisecond)
		}
		if stats := to.Stats(); stats.RateBytesPerS != int64(pace.Floor) || stats.Limit != pace.Disk {
			t.Errorf("%+v", stats)
		}
		succeeds(t, s)
	})
}

// The link carries 16 MB/s.
func TestAQueueInTheNetworkSlowsAStream(t *testing.T) {
	scenario(t, func(t *testing.T, n *network, from, to *peer) {
		from.serveClients()
		n.perByte = 62 * time.Nanosecond
		s := from.offer(2, 2, megabytes(100), ranges.Balance)
		least := int64(pace.Steady)
		for range 16 {
			time.Sleep(pace.Period)
			least = min(least, to.Stats().RateBytesPerS)
		}
		if least > 16e6 {
			t.Errorf("the pace never fell below %d", least)
		}
		succeeds(t, s)
	})
}

func TestWaitingForTheSendersPaceIsNoQueueInTheNetwork(t *testing.T) {
	scenario(t, func(t *testing.T, _ *network, from, to *peer) {
		from.serveClients()
		from.SetRate(2 << 20)
		s := from.offer(2, 2, megabytes(10), ranges.Balance)
		time.Sleep(3 * time.Second)
		if stats := to.Stats(); stats.RateBytesPerS != int64(pace.Steady) || stats.Limit != "" {
			t.Errorf("the receiver: %+v", stats)
		}
		if stats := from.Stats(); stats.Limit != pace.Operator {
			t.Errorf("the sender: %+v", stats)
		}
		succeeds(t, s)
	})
}

// A slowWriter takes a millisecond over each pair.
type slowWriter struct{ engine.Engine }

type slowPairs struct{ engine.Stage }

func (w slowWriter) Stage(id ranges.RangeID) engine.Stage { return slowPairs{w.Engine.Stage(id)} }

func (s slowPairs) Add(key, value []byte) error {
	time.Sleep(time.Millisecond)
	return s.Stage.Add(key, value)
}

func TestWaitingForTheReceiverIsNoQueueInTheNetwork(t *testing.T) {
	scenario(t, func(t *testing.T, n *network, from, _ *peer) {
		n.peers[3] = newPeer(t, 3, slowWriter{memengine.New()}, nil)
		from.serveClients()
		s := from.offer(2, 3, pattern{pairs: 4000, valueBytes: 4000}, ranges.Balance)
		time.Sleep(3 * time.Second)
		if stats := n.peers[3].Stats(); stats.RateBytesPerS != int64(pace.Steady) {
			t.Errorf("%+v", stats)
		}
		succeeds(t, s)
	})
}

func TestASlowReceiverDoesNotHoldUpAnother(t *testing.T) {
	scenario(t, func(t *testing.T, n *network, from, slow *peer) {
		n.add(3)
		from.SetRate(11 << 20)
		slow.SetRate(1 << 20)
		var crawling []*send
		for id := range ranges.RangeID(2 * flow.MaxStreams) {
			crawling = append(crawling, from.offer(id+10, 2, megabytes(1), ranges.Balance))
		}
		start := time.Now()
		succeeds(t, from.offer(2, 3, megabytes(20), ranges.Balance))
		between(t, start, 1800*time.Millisecond, 2200*time.Millisecond)
		for _, s := range crawling {
			succeeds(t, s)
		}
	})
}

func TestSmallSnapshotsArePacedByTheirNumberUnlessTheyRepair(t *testing.T) {
	for priority, takes := range map[ranges.Priority]time.Duration{ranges.Balance: 2 * time.Second, ranges.Repair: 0} {
		scenario(t, func(t *testing.T, _ *network, from, _ *peer) {
			from.serveClients()
			start := time.Now()
			var sends []*send
			for id := range ranges.RangeID(77) {
				sends = append(sends, from.offer(id+2, 2, megabytes(0), priority))
			}
			for _, s := range sends {
				succeeds(t, s)
			}
			between(t, start, takes*9/10, takes+200*time.Millisecond)
		})
	}
}

// Each limit alone allows these in one second.
func TestSnapshotsOfAMiddlingSizeMayUseUpBothLimits(t *testing.T) {
	scenario(t, func(t *testing.T, _ *network, from, _ *peer) {
		from.serveClients()
		start := time.Now()
		var sends []*send
		for id := range ranges.RangeID(38) {
			sends = append(sends, from.offer(id+2, 2, megabytes(2), ranges.Balance))
		}
		succeeds(t, sends...)
		between(t, start, 950*time.Millisecond, 1200*time.Millisecond)
	})
}

func TestCloseEndsEverything(t *testing.T) {
	for _, closeSender := range []bool{true, false} {
		scenario(t, func(t *testing.T, _ *network, from, to *peer) {
			to.SetRate(1 << 20)
			var sends []*send
			for id := range ranges.RangeID(2 * flow.MaxStreams) {
				sends = append(sends, from.offer(id+2, 2, megabytes(20), ranges.Balance))
			}
			time.Sleep(time.Second)
			start := time.Now()
			map[bool]*peer{true: from, false: to}[closeSender].Close()
			for _, s := range sends {
				fails(t, s, "snapshot to n2")
			}
			between(t, start, 0, 0)
			to.holdsNothing()
		})
	}
}

func FuzzDecoders(f *testing.F) {
	var snapshot bytes.Buffer
	w := bufio.NewWriter(&snapshot)
	_ = errors.Join(writeSnapshot(w, []engine.Record{{Name: []byte("d")}}, pattern{pairs: 3, valueBytes: 5}), w.Flush())
	f.Add(snapshot.Bytes())
	f.Add(appendOffer(nil, newOffer(2, 1, 2, 99, ranges.Drain), 1.5))
	f.Fuzz(func(t *testing.T, input []byte) {
		if o, _, err := readOffer(input); err == nil && (o.Desc.Validate() != nil || o.Priority > ranges.Rescue) {
			t.Errorf("accepted %+v", o)
		}
		s := &snapshotReader{r: bufio.NewReader(bytes.NewReader(input))}
		_, err := s.records()
		if err == io.EOF {
			t.Error("records that were cut short passed for the end")
		}
		for err == nil {
			_, _, err = s.pair()
		}
	})
}

func TestOnlyAFollowerThatBalancesSkipsTheCaches(t *testing.T) {
	for _, c := range []struct {
		source   ranges.NodeID
		priority ranges.Priority
		to       int
		unread   bool
	}{{2, ranges.Balance, 3, true}, {1, ranges.Balance, 3, false}, {2, ranges.Drain, 3, false}, {2, ranges.Repair, 3, false}, {2, ranges.Balance, 2, false}} {
		desc, _ := ranges.InitialDescriptor(2, 1, 2, 3).BeginMove(c.source, 4, c.priority)
		if got := staysUnread(wire.Offer{Desc: desc, From: desc.Replicas[0], To: desc.Replicas[c.to]}); got != c.unread {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
