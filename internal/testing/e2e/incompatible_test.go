package e2e

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
	"github.com/drover-kv/drover/internal/testing/release"
)

// earlyBuild calls itself 0.2.0, and has other formats than the release.
const earlyBuild = "127170b"

// Whichever starts first, the two must not talk, must say why, and must lose nothing.
func TestARollingUpgradeFromTooFarBackIsRefused(t *testing.T) {
	needsCores(t, 2)
	t.Parallel()
	first, early := localtest.BinaryAt(t, release.Of(version.V0_1)), localtest.BinaryAt(t, earlyBuild)
	fourth := localtest.BinaryAt(t, release.Of(version.V0_4))
	for name, test := range map[string]struct{ founder, old, advice string }{
		"0.1.0":               {first, first, "beside version 0.1.0: first upgrade every node to 0.5.0"},
		"an early 0.2.0":      {early, early, "beside version 0.2.0: first upgrade every node to 0.5.0"},
		"0.4.0":               {fourth, fourth, "beside version 0.4.0: first upgrade every node to 0.5.0"},
		"an unfinished 0.5.0": {fourth, localtest.OldBinary(t), "first run `drover upgrade finish` with 0.5.0"},
	} {
		t.Run(name, func(t *testing.T) {
			u := upgrade{start(t, localcluster.Options{Binary: test.founder}), test.old, localtest.Binary(t)}
			u.install(u.old, u.Nodes()...)
			u.run("put", "k", "v")
			n, others := u.Node(2), u.others(u.Node(2))

			// It exits before it has touched its store, and so can go back.
			check(t, n.Stop(testContext(t)))
			before := readTree(t, filepath.Join(n.Dir, "store"))
			n.Binary = u.current
			check(t, n.Start())
			u.exitsWith(n, test.advice)
			if !maps.Equal(readTree(t, filepath.Join(n.Dir, "store")), before) {
				t.Error("the store has changed")
			}
			u.install(u.old, n)

			// If it meets nobody at first, the handshakes keep them apart: n is needed, and takes no part.
			u.Kill()
			n.Binary = u.current
			u.startNodes(n)
			u.startNodes(others[0])
			for _, logger := range []*localcluster.Node{n, others[0]} {
				eventually(t, func() error { return logHas(logger, test.advice) })
			}
			if _, err := others[0].Run(testContext(t), "put", "k", "mixed"); err == nil {
				t.Fatal("the two versions have committed a write together")
			}

			u.Kill()
			others[0].Binary, others[1].Binary = u.current, u.current
			u.startNodes(u.Nodes()...)
			_, err := n.Run(testContext(t), "wait")
			check(t, err)
			u.contents().mustEqual(t, dataset{"k": "v"})
			_, err = n.Run(testContext(t), "verify")
			check(t, err)
		})
	}
}

// The old program may still act on what it learned before the finish.
func TestAnUpgradeCanFollowTheFinishOfTheLastAtOnce(t *testing.T) {
	needsCores(t, 2)
	founder := localtest.BinaryAt(t, release.Of(version.V0_4))
	u := upgrade{start(t, localcluster.Options{Binary: founder}), localtest.OldBinary(t), localtest.Binary(t)}
	const counters = 12
	for i := range counters {
		u.run("split", key(i))
	}
	u.install(u.old, u.Nodes()...)
	db := redis.NewClient(&redis.Options{Addr: u.Node(0).RESP, MaxRetries: -1})
	defer db.Close()
	increment := func(want int64) {
		for i := range counters {
			if got, err := db.Incr(testContext(t), key(i)).Result(); err != nil || got != want {
				t.Fatalf("%s is %d, and should be %d: %v", key(i), got, want, err)
			}
		}
	}
	increment(1)
	u.run("upgrade", "finish")
	u.install(u.current, u.others(u.Node(0))...)
	u.wait("--even")
	increment(2)
}

func logHas(n *localcluster.Node, text string) error {
	log, err := os.ReadFile(n.LogFile)
	if !strings.Contains(string(log), text) {
		return fmt.Errorf("%v has not logged %q: %v", n, text, err)
	}
	return nil
}

func TestAClientThatIsTooOldIsToldWhatToDo(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1})
	n := c.Node(0)
	for _, old := range []release.Source{release.Of(version.V0_1), earlyBuild, release.Of(version.V0_2)} {
		n.Binary = localtest.BinaryAt(t, old)
		if _, err := n.Run(testContext(t), "put", "k", "v"); err == nil || !strings.Contains(err.Error(), "rebuild the program with a Go client of 0.3.0 or later") {
			t.Errorf("the write of %v ended with %v", old, err)
		}
	}
	c.contents().mustEqual(t, dataset{})
}

func TestTheOldestClientIsServed(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1})
	n := c.Node(0)
	n.Binary = localtest.BinaryAt(t, release.Of(version.OldestClient))
	_, err := n.Run(testContext(t), "put", "k", "v")
	check(t, err)
	if out, err := n.Run(testContext(t), "get", "k"); err != nil || strings.TrimSpace(out) != "v" {
		t.Errorf("it reads %q: %v", out, err)
	}
}

func TestTheClientRefusesANodeThatIsTooOld(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1, Binary: localtest.BinaryAt(t, release.Of(version.V0_2))})
	db, err := client.Dial(testContext(t), []string{c.Node(0).Listen})
	if err == nil {
		db.Close()
	}
	if err == nil || !strings.Contains(err.Error(), "upgrade the cluster first") {
		t.Errorf("the dial ended with %v", err)
	}
}
