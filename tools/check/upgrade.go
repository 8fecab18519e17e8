//go:build linux

package main

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/drover-kv/drover/tools/check/history"
)

// foundOld is found, with the old program.
func (r *run) foundOld(nodes int) {
	r.program = *old
	r.looseExpiry = true
	r.found(nodes)
	r.program = r.binary
}

// install restarts n with another program.
func (n *node) install(program string, how syscall.Signal) {
	n.r.log("%v %v, and start it with %s", how, n, program)
	n.end(how)
	n.program = program
	n.start()
	n.awaitReady()
}

// rollingUpgrade goes forward, back and forward again while replicas move between the versions, and finishes while a node fails.
func rollingUpgrade(r *run) {
	r.foundOld(4)
	r.preload()
	r.do("set", "move-rate", "300KB")
	r.grace.Store(int64(upgradeGrace))
	r.startCommands()
	r.startLoad()
	install := func(program string, how syscall.Signal, nodes ...*node) {
		for _, n := range nodes {
			n.install(program, how)
			time.Sleep(1500 * time.Millisecond)
			r.do("wait", "--timeout", "60s")
		}
	}
	expectRefusal := func(why string) {
		_, err := r.drover("upgrade", "finish")
		r.expect(err != nil, "the upgrade was finished although %s", why)
	}
	gentle := r.during(func() { install(r.binary, syscall.SIGTERM, r.nodes[:2]...) })
	r.expectNoFailure("while two nodes were upgraded", gentle)
	added := r.addNodes(1)[0]
	r.split("mixed/015")
	install(r.binary, syscall.SIGKILL, r.nodes[2])
	expectRefusal("a node ran the old program")
	install(r.binary, syscall.SIGTERM, r.nodes[3])
	heal := r.inflict(crash, r.nodes[r.rand.IntN(5)])
	expectRefusal("a node was down")
	heal()
	r.do("wait", "--timeout", "60s")
	r.split("mixed/025")
	install(*old, syscall.SIGKILL, added, r.nodes[0], r.nodes[3])
	install(r.binary, syscall.SIGKILL, added, r.nodes[0], r.nodes[3])
	r.do("set", "move-rate", "auto")
	saved := r.backUp(func() {})

	planner, finishing := r.planner(), newGroup()
	finishing.wg.Go(func() {
		_, err := r.drover("upgrade", "finish")
		r.log("the finish during which the planner was killed: %v", err)
	})
	time.Sleep(time.Duration(10+r.rand.IntN(20)) * time.Millisecond)
	r.inflict(crash, planner)()
	finishing.stop()
	r.do("wait", "--timeout", "60s")
	r.do("upgrade", "finish")
	time.Sleep(3 * time.Second)

	victim := r.nodes[r.rand.IntN(5)]
	heal = r.inflict(crash, victim)
	r.expectOldRefuses(victim)
	heal()
	r.do("wait", "--timeout", "60s")
	put := history.Op{Kind: history.Put, Key: keyIn(0, "by-old-client"), Value: "once", Call: r.now(), Outcome: history.Done}
	_, err := r.execute(*old, time.Minute, "put", put.Key, put.Value)
	r.must("an old client's put", err)
	put.Return = r.now()
	r.record(put)
	time.Sleep(3 * time.Second)
	r.load.stop()
	r.restore(saved, 1, func(*run) func() { return func() {} })
}

func (r *run) versionOf(program string) string {
	out, err := r.execute(program, time.Minute, "--version")
	r.must("ask for a version", err)
	return regexp.MustCompile(`\d+\.\d+\.\d+`).FindString(out)
}

func (r *run) planner() *node {
	id := r.status().Planner
	return r.nodes[max(0, slices.IndexFunc(r.nodes, func(n *node) bool { return n.id == id }))]
}

// expectOldRefuses checks that the old program does not start on a stopped node's directory, and changes nothing in it.
func (r *run) expectOldRefuses(n *node) {
	digest := func() [32]byte {
		var all []byte
		r.must("read a directory", filepath.WalkDir(n.dir, func(path string, _ fs.DirEntry, err error) error {
			content, _ := os.ReadFile(path)
			all = fmt.Appendf(all, "%s %x\n", path, sha256.Sum256(content))
			return err
		}))
		return sha256.Sum256(all)
	}
	before := digest()
	_, err := r.execute(*old, 5*time.Second, "node", "--dir", n.dir, "--listen", n.listen(), "--advertise", n.addr(),
		"--resp", n.respAddr(), "--http", n.httpAddr(), "--join", r.nodes[0].addr())
	r.expect(err != nil && strings.Contains(err.Error(), "exit status") && strings.Contains(err.Error(), r.versionOf(r.binary)), "the old program did not refuse %v's directory: %v", n, err)
	r.expect(digest() == before, "the old program changed %v's directory", n)
}
