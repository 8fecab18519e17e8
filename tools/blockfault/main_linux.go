// Blockfault runs real drover nodes on real file systems, whose block devices lose power or fail.
// It needs root, /dev/fuse and loop devices, and should have namespaces of its own:
//
//	unshare -mn sh -c 'ip link set lo up; blockfault -drover $DROVER -work DIR SCENARIO; exit $?'
//
// Without a SCENARIO it lists them. It exits with 1 if the scenario breaks a promise.
package main

import (
	"flag"
	"log"
	"maps"
	"os"
	"slices"
	"time"
)

var (
	drover  = flag.String("drover", os.Getenv("DROVER"), "the binary")
	work    = flag.String("work", "", "a directory for mount points and logs")
	fsType  = flag.String("fs", "ext4", "ext4, xfs or btrfs; or tmpfs, for the scenario full")
	nodes   = flag.Int("nodes", 3, "how many nodes")
	memory  = flag.String("memory", "256MiB", "each node's --memory")
	diskMiB = flag.Int("disk", 1536, "each disk's size in MiB")
	keys    = flag.Int("keys", 8000, "how many keys, of about 4 kB each")
	length  = flag.Duration("for", time.Minute, "how long the scenario, or its fault, lasts")
)

var scenarios = map[string]func(cluster) (ok bool){}

func main() {
	flag.Parse()
	scenario := scenarios[flag.Arg(0)]
	if scenario == nil || *work == "" {
		log.Fatalf("give -work, and one of %v", slices.Sorted(maps.Keys(scenarios)))
	}
	ok := func() bool {
		c := newCluster(*nodes)
		defer c.close()
		return scenario(c)
	}()
	if !ok {
		log.Fatal("FAIL")
	}
	log.Print("PASS")
}
