//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/drover-kv/drover/tools/check/history"
)

// wipeAll stops the nodes, and gives each an empty disk on a new machine.
func (r *run) wipeAll() {
	for _, n := range r.nodes {
		n.kill()
		n.reboot()
		n.replaceDisk("")
	}
}

func (r *run) expectInitRefused(n *node, why string) {
	_, err := n.ask(30*time.Second, "init")
	r.expect(err != nil, "init founded a cluster although %s", why)
}

// writeUntilConfirmed sets new keys through n's Redis port as fast as it can, and returns the first that is confirmed.
func (r *run) writeUntilConfirmed(n *node, prefix string) string {
	for i, end := 0, r.now()+30*time.Second; r.now() < end; i++ {
		conn, err := n.dialRedis()
		if err != nil {
			time.Sleep(5 * time.Millisecond)
			continue
		}
		ops := []history.Op{{Kind: history.Put, Key: fmt.Sprint(prefix, i), Value: "first"}}
		r.pipeline(conn, ops)
		r.record(ops...)
		conn.Close()
		if ops[0].Outcome == history.Done {
			return ops[0].Key
		}
	}
	r.must("write to a new cluster", context.DeadlineExceeded)
	return ""
}

// wholeAtBirth founds one cluster after another, and loses the founder's disk as soon as a write is confirmed.
// The wiped node is then asked to found another, with its peers up and with them down.
func wholeAtBirth(r *run) {
	r.proxied = true
	nodes := r.makeNodes(3)
	founder := nodes[0]
	founder.start()
	nodes[1].start()
	r.expectInitRefused(founder, "a listed node had not started")
	for round := range 5 {
		r.wipeAll()
		for _, n := range nodes {
			n.start()
		}
		var founding sync.WaitGroup
		founding.Go(func() {
			_, err := founder.ask(15*time.Second, "init")
			r.log("init: %v", err)
		})
		key := r.writeUntilConfirmed(founder, fmt.Sprint(round, "/"))
		founder.kill()
		founder.replaceDisk("")
		db := r.dial()
		op := r.call(db, history.Op{Kind: history.Get, Key: key})
		r.expect(op.Outcome == history.Done, "LOST: the first confirmed write went with one disk: %v", op)
		db.Close()
		founding.Wait()
	}
	founder.start()
	r.expectInitRefused(founder, "its peers had one")
	r.inflict(crash, nodes...)
	founder.replaceDisk("")
	founder.start()
	r.expectInitRefused(founder, "its peers, which had one, were down")
}

// writesRaceARestore begins to overwrite a backup's keys at some moment of its restore. Either may be refused, but a confirmed write must stay.
func writesRaceARestore(r *run) {
	r.found(3)
	r.preload()
	saved := r.backUp(func() {})
	defer os.RemoveAll(saved.dir)
	restored := 0
	for round := range 6 {
		r.wipeAll()
		for _, n := range r.nodes {
			n.start()
		}
		r.do("init")
		db, restoring := r.dial(), newGroup()
		var err error
		restoring.wg.Go(func() { _, err = r.drover("restore", "--from", saved.url()) })
		time.Sleep(time.Duration(round*round) * 60 * time.Millisecond)
		var writers sync.WaitGroup
		for b := range buckets {
			writers.Go(func() {
				ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
				defer cancel()
				key := []byte(keyIn(b, "ballast/7"))
				wrote := outcome(db.Put(ctx, key, []byte("later")))
				restoring.wg.Wait()
				value, _, err := db.Get(context.Background(), key)
				switch stays := string(value) == "later"; {
				case err != nil:
					r.fail("after a restore had ended or was refused: %v", err)
				case wrote == history.Done && !stays:
					r.fail("LOST: a restore overwrote the confirmed write of %s", key)
				case wrote == history.Refused && stays:
					r.fail("WRONG ANSWER: the refused write of %s is visible", key)
				}
			})
		}
		writers.Wait()
		db.Close()
		r.log("restore: %v", err)
		if err == nil {
			restored++
		}
	}
	r.note("%d of 6 restores won the race", restored)
	r.expect(restored > 0 && restored < 6, "the scenario missed its aim: one side always won")
}
