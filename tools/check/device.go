//go:build linux

package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A device lies between a node's file system and its image, as one file that is served through FUSE.
type device struct {
	image      *os.File
	size       int64
	failReads  atomic.Bool
	failed     atomic.Int64 // How many reads have failed.
	flushDelay atomic.Int64
}

// attachDevice serves n's image at n.dir+".dev".
func (n *node) attachDevice() error {
	image, err := os.OpenFile(n.dir+".img", os.O_RDWR, 0)
	if err != nil {
		return err
	}
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	err = errors.Join(os.WriteFile(n.dir+".dev", nil, 0o600), unix.Mount("check", n.dir+".dev", "fuse", 0, fmt.Sprintf("fd=%d,rootmode=100000,user_id=0,group_id=0", fd)))
	if err == nil {
		n.device = &device{image: image, size: n.r.diskSize}
		go n.device.serve(fd)
	}
	return err
}

// serve speaks as much of the FUSE protocol as one file without a cache needs. See fuse(4).
func (d *device) serve(fd int) {
	const opForget, opInterrupt = 2, 36
	le, in := binary.LittleEndian, make([]byte, 1<<20+8192)
	for {
		size, err := unix.Read(fd, in)
		if err == unix.ENODEV {
			return
		}
		if op := le.Uint32(in[4:]); err == nil && op != opForget && op != opInterrupt {
			out, errno := d.answer(op, in[40:size])
			header := le.AppendUint32(le.AppendUint32(nil, uint32(16+len(out))), uint32(-int32(errno)))
			_, _ = unix.Writev(fd, [][]byte{append(header, in[8:16]...), out}) // The request may have been given up.
		}
	}
}

func (d *device) answer(op uint32, args []byte) (out []byte, errno syscall.Errno) {
	const opGetattr, opSetattr, opOpen, opRead, opWrite, opStatfs, opRelease, opFsync, opFlush, opInit = 3, 4, 14, 15, 16, 17, 18, 20, 25, 26
	le := binary.LittleEndian
	switch op {
	case opInit:
		out = make([]byte, 64)
		le.PutUint32(out, 7)
		le.PutUint32(out[4:], 31)
		le.PutUint32(out[12:], 1<<5|1<<22) // Big writes, and max_pages.
		le.PutUint32(out[20:], 1<<20)
		le.PutUint16(out[28:], 256)
	case opGetattr, opSetattr:
		out = make([]byte, 104)
		le.PutUint64(out, 1<<20)
		le.PutUint64(out[16:], 1)
		le.PutUint64(out[24:], uint64(d.size))
		le.PutUint32(out[76:], syscall.S_IFREG|0o600)
		le.PutUint32(out[80:], 1)
	case opOpen:
		out = make([]byte, 16)
		le.PutUint32(out[8:], 1) // Direct I/O.
	case opRead:
		if d.failReads.Load() {
			d.failed.Add(1)
			return nil, syscall.EIO
		}
		out = make([]byte, le.Uint32(args[16:]))
		size, _ := d.image.ReadAt(out, int64(le.Uint64(args[8:])))
		out = out[:size]
	case opWrite:
		size, _ := d.image.WriteAt(args[40:], int64(le.Uint64(args[8:])))
		out = le.AppendUint64(nil, uint64(size))
	case opFsync:
		time.Sleep(time.Duration(d.flushDelay.Load()))
	case opStatfs:
		out = make([]byte, 80)
		le.PutUint32(out[40:], 4096)
	case opRelease, opFlush:
	default:
		errno = syscall.ENOSYS
	}
	return out, errno
}

// slowDisk delays each flush of the device. A sync takes one flush or more, and may wait for another's.
func slowDisk(d time.Duration) fault {
	return fault{fmt.Sprint("flushes of ", d), func(n *node) func() {
		n.device.flushDelay.Store(int64(d))
		return func() { n.device.flushDelay.Store(0) }
	}}
}

// unreadable fails every read of the device, while writes go on. The data leaves the page cache first, as in a store that is
// larger than memory. A failed read can make the file system fail a write, so a node that exits is started again, as by a supervisor.
var unreadable = fault{"reads fail", func(n *node) func() {
	_ = filepath.WalkDir(filepath.Join(n.dir, "store", "data"), func(path string, _ fs.DirEntry, _ error) error {
		if f, err := os.Open(path); err == nil { // A compaction may have removed it.
			_, _ = f.Sync(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
			f.Close()
		}
		return nil
	})
	n.mayExit.Store(true)
	n.device.failReads.Store(true)
	return func() { n.device.failReads.Store(false) }
}}

// supervise starts again each of the nodes that exits within d.
func (r *run) supervise(d time.Duration, nodes []*node) {
	for began := time.Now(); time.Since(began) < d; time.Sleep(500 * time.Millisecond) {
		for _, n := range nodes {
			select {
			case <-n.exited:
				r.log("%v has exited, and is started again", n)
				n.start()
			default:
			}
		}
	}
}

// outageOfReads fails the reads of one disk for 10 s, and then those of all. No byte is harmed, so no node may give up anything.
func outageOfReads(r *run) {
	r.diskSize, r.devices = 2<<30, true
	r.found(3)
	r.preload()
	r.startLoad()
	r.startScans()
	for _, victims := range [][]*node{{r.busiest()}, r.nodes} {
		for _, n := range victims { // A node that stops gracefully writes its data to files, and starts with empty caches.
			n.install(r.binary, syscall.SIGTERM)
			r.settle()
		}
		name, judged := fmt.Sprint("an outage of reads on ", victims), r.outage
		if len(victims) == 1 {
			judged = func(f func()) { r.phase(name, f) }
		}
		judged(func() {
			heal := r.inflict(unreadable, victims...)
			r.supervise(10*time.Second, victims)
			heal()
			r.supervise(8*time.Second, victims)
		})
		for _, n := range victims {
			n.mayExit.Store(false)
			r.expect(n.device.failed.Swap(0) > 0, "the scenario missed its aim: no read of %v failed", n)
			aside, _ := filepath.Glob(filepath.Join(n.dir, "set-aside-*"))
			r.expect(aside == nil && !n.logged("giving up all"), "after %s, %v has given up its store or its data", name, n)
		}
		for _, n := range victims {
			n.awaitReady()
			id := int(n.metric("drover_node_id"))
			r.expect(id == n.id, "after %s, %v is n%d", name, n, id)
			n.id = id
		}
		r.phase("after "+name, func() { time.Sleep(6 * time.Second) })
		r.settle()
	}
}

// electionOnSlowDisks has two of three nodes elect leaders while their disks are slow, but have not stalled.
func electionOnSlowDisks(r *run) {
	r.diskSize, r.devices = 2<<30, true
	r.found(3)
	r.startLoad()
	for _, round := range []struct {
		flush time.Duration
		third fault
	}{{200, crash}, {240, crash}, {300, crash}, {200, largeOut}, {240, largeOut}} {
		third := r.busiest()
		f := slowDisk(round.flush * time.Millisecond)
		r.phase(fmt.Sprintf("%s on two nodes, and the third: %s", f.name, round.third.name), func() {
			hurry := r.inflict(f, r.without(third)...)
			time.Sleep(time.Second)
			heal := r.inflict(round.third, third)
			time.Sleep(14 * time.Second)
			r.expect(!slices.ContainsFunc(r.without(third), func(n *node) bool {
				_, why := n.get("/readyz")
				return strings.Contains(why, "stalled")
			}), "the scenario missed its aim: with %s, a disk counts as stalled", f.name)
			hurry()
			heal()
			r.settle()
		})
		r.expectEvenOnceWell(90 * time.Second)
	}
}
