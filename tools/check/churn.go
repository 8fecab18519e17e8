//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/tools/check/history"
)

// fat begins a value that stands in the record for 64 bytes to 64 KiB, which follow from it.
const fat = "fat:"

func encodeFat(name string) []byte {
	seed := sha256.Sum256([]byte(name))
	b := make([]byte, 64<<(seed[0]%11))
	_, _ = rand.NewChaCha8(seed).Read(b)
	copy(b, name+"\n")
	return b
}

func decodeFat(value []byte) string {
	name, _, _ := bytes.Cut(value[:min(32, len(value))], []byte("\n"))
	if !bytes.Equal(value, encodeFat(string(name))) {
		return fmt.Sprintf("%d spoiled bytes of %q", len(value), name)
	}
	return string(name)
}

// startChurn overwrites, deletes, reads and scans about 100 MB in a few buckets, so that storage keeps rewriting its files.
func startChurn(r *run) {
	const writers, keys = 24, 500
	db := r.dial()
	var written atomic.Int64
	for w := range writers {
		key := func(i int) string { return keyIn(w%6*16, fmt.Sprintf("a-churn/%02d/%03d", w, i)) }
		r.load.Go(func(ctx context.Context) {
			for sleep(ctx, 4*time.Millisecond) {
				i := rand.N(1 + rand.N(keys))
				op := history.Op{Kind: history.Put, Key: key(i)}
				switch dice := rand.N(100); {
				case dice == 0:
					scanChurn(r, db, key, i, min(keys, i+20))
					continue
				case dice < 25:
					op.Kind, op.Key = history.Get, key(rand.N(keys))
				case dice < 88:
					op.Value = fmt.Sprint(fat, valuesWritten.Add(1))
					written.Add(int64(len(encodeFat(op.Value))))
				}
				r.call(db, op)
			}
		})
	}
	r.atEnd = append(r.atEnd, func() { r.note("the churn wrote %d MB", written.Load()/1e6) })
}

// scanChurn is a read of each key from first up to end.
func scanChurn(r *run, db *client.Client, key func(int) string, first, end int) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	scan, found, call := db.Scan, map[string]string{}, r.now()
	if first%2 == 0 {
		scan = db.ScanReverse
	}
	for pair, err := range scan(ctx, []byte(key(first)), []byte(key(end)), 0) {
		if err != nil {
			return
		}
		found[string(pair.Key)] = decode(string(pair.Key), pair.Value)
	}
	for i, done := first, r.now(); i < end; i++ {
		r.record(history.Op{Kind: history.Get, Key: key(i), Value: found[key(i)], Call: call, Return: done, Outcome: history.Done})
	}
}

func (n *node) onShelves() bool {
	trays, _ := filepath.Glob(filepath.Join(n.dir, "store", "data", "*.tray"))
	bases, _ := filepath.Glob(filepath.Join(n.dir, "store", "data", "*.base"))
	return len(trays)+len(bases) > 0
}

// foundMixed starts three nodes on shelves and one on Pebble, with little memory, under all kinds of load.
func foundMixed(r *run) {
	r.diskSize = 1 << 30
	r.nodeFlags = []string{"--memory", "512MiB", "--layout", "shelves"}
	r.addNodes(3)
	r.nodeFlags = r.nodeFlags[:2]
	r.addNodes(1)
	r.splitBuckets()
	r.do("wait", "--even", "--timeout", "60s")
	r.do("set", "range-size", "8MiB")
	r.preload()
	r.grace.Store(int64(faultGrace))
	r.startCommands()
	startChurn(r)
	r.startLoad()
}

// shelvesLosePower cuts the power and kills, amid folds, moves, splits, expiry, a conversion and a backup.
func shelvesLosePower(r *run) {
	foundMixed(r)
	stop := r.shuttle(r.nodes...)
	var saved backup
	for round := range 12 {
		r.split(fmt.Sprint("ballast/", 100+round))
		r.dally(time.Second, 3*time.Second)
		switch converted := r.nodes[3]; {
		case round == 6:
			r.do("verify")
			r.expect(r.nodes[0].onShelves() && !converted.onShelves(), "the scenario missed its aim: the layouts are not mixed")
			converted.flags = []string{"--convert"}
			converted.install(r.binary, syscall.SIGKILL)
			r.dally(0, 300*time.Millisecond)
			r.inflict(powerCut, converted)()
		case round == 8:
			saved = r.backUp(func() {
				r.dally(0, 100*time.Millisecond)
				r.inflict(crash, r.anyOf(r.nodes))()
			})
		case round%3 == 0:
			r.inflict(powerCut, r.anyOf(r.nodes))()
		case round%3 == 1:
			r.outage(func() {
				r.log("power cut of all nodes")
				r.cutPower(r.nodes...)
				r.restartAll()
			})
		default:
			r.outage(r.restartAll)
		}
		r.settle()
		r.expectUnharmed("a power cut", r.nodes...)
	}
	stop()
	r.expect(r.nodes[3].onShelves(), "the scenario missed its aim: no node was converted")
	r.load.stop()
	r.nodeFlags = append(r.nodeFlags, "--layout", "shelves")
	r.restore(saved, 1, func(*run) func() { return func() {} })
}

// spoil damages one of n's files of shelves, and reports whether there was one.
func (n *node) spoil(how, suffix string) bool {
	files, _ := filepath.Glob(filepath.Join(n.dir, "store", "data", "*"+suffix))
	for _, i := range n.r.rand.Perm(len(files)) {
		content, err := os.ReadFile(files[i])
		if err != nil || len(content) < 256<<10 {
			continue
		}
		f, err := os.OpenFile(files[i], os.O_RDWR|os.O_SYNC, 0)
		if err != nil {
			continue
		}
		const page = 4096
		pages := len(content) / page
		switch how {
		case "deleted":
			err = os.Remove(files[i])
		case "cut short":
			err = f.Truncate(int64(pages / 2 * page))
		case "zeroed":
			_, err = f.WriteAt(make([]byte, pages/4*page), int64(n.r.rand.IntN(pages/2)*page))
		case "shifted":
			_, err = f.WriteAt(content[:pages/4*page], int64((1+n.r.rand.IntN(pages/2))*page))
		}
		n.r.must("damage a file", errors.Join(err, f.Close()))
		n.r.log("%s of %v is %s", filepath.Base(files[i]), n, how)
		return true
	}
	return false
}

// shelvesAreDamaged spoils one node's files at a time, while it runs or is down, and sometimes cuts its power as it heals.
func shelvesAreDamaged(r *run) {
	foundMixed(r)
	r.do("set", "scrub-rate", "256MiB")
	stop := r.shuttle(r.nodes...)
	time.Sleep(15 * time.Second)
	struck := 0
	for _, how := range []string{"shifted", "zeroed", "cut short", "deleted"} {
		for _, suffix := range []string{".tray", ".base"} {
			n, stopped := r.anyOf(r.nodes[:3]), r.rand.IntN(2) == 0
			n.down.Store(true)
			if stopped {
				n.kill()
			}
			if n.spoil(how, suffix) {
				struck++
			}
			if stopped {
				n.start()
			}
			if r.rand.IntN(2) == 0 {
				r.dally(100*time.Millisecond, 2*time.Second)
				r.inflict(powerCut, n)()
			}
			time.Sleep(6 * time.Second)
			n.awaitReady()
			n.down.Store(false)
			r.settle()
			r.note("%s %s: %v has found damage %v times", suffix, how, n, n.metric("drover_damage_found_total"))
			r.expect(int(n.metric("drover_node_id")) == n.id, "%v did not keep its ID", n)
		}
	}
	stop()
	r.expect(struck >= 6, "the scenario missed its aim: too few files")
}

// shelvesFill fills all disks with values of all sizes, cuts the power, and then deletes every other key.
func shelvesFill(r *run) {
	r.diskSize = 640 << 20
	r.nodeFlags = append(r.nodeFlags, "--layout", "shelves")
	r.found(3)
	r.startLoad()
	db := r.dial()
	var count atomic.Int64
	key := func(i int64) string { return keyIn(int(i/2%buckets), fmt.Sprint("fill/", i)) }
	side := func(f func(worker int64)) {
		g := newGroup()
		for worker := range int64(64) {
			g.wg.Go(func() { f(worker) })
		}
		g.stop()
	}
	r.outage(func() {
		side(func(int64) {
			for refused := 0; refused < 2; {
				i := count.Add(1)
				if r.call(db, history.Op{Kind: history.Put, Key: key(i), Value: fmt.Sprint(fat, i)}).Outcome != history.Done {
					refused++
				}
			}
		})
		r.note("the disks were full after %d keys", count.Load())
		r.logStatus()
		r.cutPower(r.nodes...)
		r.restartAll()
		for step, kind := range []history.Kind{history.Get, history.Put} {
			var failed atomic.Int64
			began := time.Now()
			side(func(worker int64) {
				for i := worker * int64(step+1); i < count.Load() && time.Since(began) < time.Minute; i += 64 * int64(step+1) {
					if op := r.call(db, history.Op{Kind: kind, Key: key(i)}); op.Outcome != history.Done && failed.Add(1) == 1 {
						r.fail("on full disks, a call failed: %v", op)
					}
				}
			})
		}
		r.within(60*time.Second, "space comes back on every node", func() bool {
			return !slices.ContainsFunc(r.nodes, func(n *node) bool { return n.metric("drover_disk_full") != 0 })
		})
	})
	time.Sleep(6 * time.Second)
	r.settle()
	r.expectUnharmed("full disks", r.nodes...)
}
