//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/tools/check/history"
)

// A backup is where one was put, and when it was taken.
type backup struct {
	dir     string
	audited bool // A bank checks its own keys.
	history.Span
}

func (b backup) url() string { return "file://" + b.dir }

// backUp takes a backup, and calls meanwhile as it begins.
func (r *run) backUp(meanwhile func()) backup {
	dir, err := filepath.Abs(filepath.Join(r.dir, fmt.Sprint("backup-", r.now().Milliseconds())))
	r.must("place a backup", err)
	b, taking := backup{dir: dir}, newGroup()
	taking.wg.Go(func() { b.Span = r.during(func() { _, err = r.drover("backup", "--to", "file://"+dir) }) })
	meanwhile()
	taking.stop()
	r.must("backup", err)
	r.note("the backup took %v, from %v", short(b.Length()), short(b.From))
	return b
}

// restore loads b into a new cluster, and records what that then holds as a read of every key, at some time during the backup.
// It calls before ahead of the restore, and what that returns at the end.
func (r *run) restore(b backup, nodes int, before func(spare *run) (after func())) {
	spare := &run{binary: r.binary, dir: r.dir, began: r.began, timeline: r.timeline, nodeFlags: r.nodeFlags, nodeCores: r.nodeCores, firstHost: 100}
	defer func() {
		for _, n := range spare.nodes {
			n.kill()
			n.reboot()
			os.RemoveAll(n.dir)
		}
		os.RemoveAll(b.dir)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.report, r.failures = append(r.report, spare.report...), r.failures+spare.failures
	}()
	spare.addNodes(nodes)
	after := before(spare)
	took := r.during(func() { spare.do("restore", "--from", b.url()) })
	db := spare.dial()
	defer db.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	data, keys, expiring := map[string]string{}, history.ByKey(r.recorded()), 0
	for pair, err := range db.Scan(ctx, nil, nil, 0) {
		r.must("scan what was restored", err)
		key := string(pair.Key)
		if b.audited && isBanks(key) {
			continue
		}
		data[key] = decode(key, pair.Value)
		r.expect(keys[key] != nil, "WRONG ANSWER: nobody wrote the restored key %s", key)
	}
	for key, ops := range keys {
		read := history.Op{Key: key, Kind: history.Get, Conn: byGo, Value: data[key], Call: b.From, Return: b.To, Outcome: history.Done}
		if ops[0].Command != nil {
			asked := r.now()
			res, err := db.Do(ctx, client.TTL([]byte(key)))
			r.must("read a restored time to live", err)
			read.Command, read.Reply, read.TTL = []string{history.Restored}, pttl(res), r.now()-b.To
			read.Grace = r.now() - asked
			if !res.OK {
				read.Value = ""
			} else if res.Number > 0 {
				expiring++
			}
		}
		r.record(read)
	}
	r.note("restored %d keys, %d of them with a time to live, in %v", len(data), expiring, short(took.Length()))
	after()
	spare.do("verify")
}

// backupUnderFaults takes a backup amid faults, splits and moves, and restores it in spite of more.
func backupUnderFaults(r *run) {
	r.proxied = true
	r.found(4)
	r.preload()
	r.do("set", "move-rate", "700KB")
	r.grace.Store(int64(faultGrace))
	r.startCommands()
	r.startLoad()
	time.Sleep(6 * time.Second)
	r.addNodes(1)
	var struck time.Duration
	wake := r.inflict(pause, r.nodes[r.rand.IntN(4)]) // It will wake with old values, and take itself for their leader.
	time.Sleep(2 * time.Second)
	saved := r.backUp(func() {
		time.Sleep(200 * time.Millisecond)
		wake()
		time.Sleep(time.Second)
		for _, f := range []fault{cutOff, crash, pause} {
			r.split("ballast/2")
			struck = r.now()
			heal := r.inflict(f, r.nodes[r.rand.IntN(4)])
			time.Sleep(3 * time.Second)
			heal()
			time.Sleep(time.Second)
			r.do("wait", "--timeout", "60s")
		}
		r.do("set", "move-rate", "auto")
	})
	r.expect(struck < saved.To, "the scenario missed its aim: the backup ended too soon")
	r.load.stop()
	_, err := r.drover("restore", "--from", saved.url())
	r.expect(err != nil, "a cluster that holds keys did not refuse a restore")
	r.restore(saved, 3, func(spare *run) func() {
		spare.expectDamageRefused(saved)
		wake := spare.interruptRestore(saved)
		return func() { spare.expectNoLateWrites(wake) }
	})
}

// expectNoLateWrites deletes the restored ballast, and then wakes a node that was paused while it loaded some.
func (r *run) expectNoLateWrites(wake func()) {
	db, deleting := r.dial(), newGroup()
	defer db.Close()
	for b := range buckets {
		deleting.wg.Go(func() {
			for i := range ballasts {
				op := r.call(db, history.Op{Kind: history.Put, Key: keyIn(b, fmt.Sprint("ballast/", i))})
				r.expect(op.Outcome == history.Done, "after the restore: %v", op)
			}
		})
	}
	deleting.stop()
	wake()
	time.Sleep(3 * time.Second)
	for pair, err := range db.Scan(context.Background(), nil, nil, 0) {
		r.must("scan after the restore", err)
		r.expect(!strings.Contains(string(pair.Key), "ballast"), "WRONG ANSWER: the restore wrote %s after it had returned", pair.Key)
	}
}

func (r *run) expectDamageRefused(b backup) {
	parts, _ := filepath.Glob(filepath.Join(b.dir, "part-*"))
	var path string
	var content []byte
	for _, part := range parts { // The largest, since a failed attempt may have left some that do not count.
		if c, _ := os.ReadFile(part); len(c) > len(content) {
			path, content = part, c
		}
	}
	flip := func() {
		content[len(content)/2] ^= 1
		r.must("flip a bit", os.WriteFile(path, content, 0o600))
	}
	flip()
	defer flip()
	_, err := r.drover("restore", "--from", b.url())
	r.expect(err != nil, "a damaged backup was restored")
	out, err := r.drover("scan", "", "", "--limit", "1")
	r.expect(err == nil && out == "", "after a damaged backup was refused, the cluster is not empty and serving: %.40q %v", out, err)
}

// interruptRestore pauses one node, and kills the command and the other nodes, as soon as a megabyte has been loaded.
func (r *run) interruptRestore(b backup) (wake func()) {
	ctx, cancel := context.WithCancel(context.Background())
	restoring, before := newGroup(), r.nodes[0].metric(appliedBytes)
	restoring.wg.Go(func() {
		defer cancel()
		_, err := r.executeUntil(ctx, r.binary, "restore", "--from", b.url())
		r.note("the restore that was to be interrupted: %v", err)
	})
	for ctx.Err() == nil && r.nodes[0].metric(appliedBytes) < before+1<<20 {
	}
	wake = r.inflict(pause, r.nodes[2])
	cancel()
	r.restart(r.nodes[:2])
	restoring.stop()
	r.expectBarred()
	return wake
}

// appliedBytes shows the progress of a restore, whose keys no client may see.
const appliedBytes = "drover_storage_applied_bytes_total"

// expectBarred checks that an unfinished restore is shown, and keeps out the clients of both frontends.
func (r *run) expectBarred() {
	r.within(10*time.Second, "status shows the unfinished restore", func() bool { return r.status().Restoring != "" })
	db := r.dial()
	defer db.Close()
	served := r.everyBucket(db, "ballast/1", history.Op{Kind: history.Get}) + r.everyBucket(db, "ballast/1", history.Op{Kind: history.Put, Value: "early"})
	r.expect(served == 0, "WRONG ANSWER: %d calls were served during a restore", served)
	r.expectRedisRefusals("during a restore", r.nodes[0], []int{0, buckets / 2, buckets - 1}, "ballast/2")
}

// backupsAreAbandoned kills or stops the command at any moment, while a late link draws out the instant for which writes wait.
func backupsAreAbandoned(r *run) {
	r.proxied = true
	r.found(3)
	r.startLoad()
	r.links[0][r.nodes[2].host].delay.Store(int64(60 * time.Millisecond))
	whole := r.backUp(func() {})
	span := r.during(func() {
		for i := range 16 {
			cmd := pinned(r.nodeCores, r.binary, "backup", "--to", fmt.Sprint(whole.url(), "-", i), "--addr", r.nodes[0].addr())
			r.must("start a backup", cmd.Start())
			time.Sleep(whole.Length() * time.Duration(i) / 16)
			_ = cmd.Process.Signal([]os.Signal{syscall.SIGKILL, syscall.SIGSTOP}[i%2]) // It may have ended.
			time.Sleep(2 * time.Second)
			_, _ = cmd.Process.Kill(), cmd.Wait()
			defer os.RemoveAll(fmt.Sprint(whole.dir, "-", i))
		}
	})
	// The promised second counts from the command's death, and writes may have waited for its round trip before that.
	r.expectStalls("while backups were abandoned", span, 1500*time.Millisecond)
	r.expectNoFailure("while backups were abandoned", span)
	last := r.backUp(func() {})
	r.load.stop()
	for _, saved := range []backup{whole, last} {
		r.restore(saved, 1, func(*run) func() { return func() {} })
	}
}
