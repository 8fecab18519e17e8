// Cost counts what a request and a move cost real nodes, and fails if a count has risen over that in expected.txt.
// It judges no time, so it may run on a busy machine. It needs Linux. From the top of the repository:
//
//	go run ./tools/cost [-update] [-v] [-- NODE FLAG...]
//
// See docs/internals/testing.md, and journal/decisions/check-of-cost.md for the margins.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"
)

const (
	module       = "github.com/drover-kv/drover/"
	expectedFile = "tools/cost/expected.txt"

	// patience is there to end a hang, not to judge speed.
	patience = 15 * time.Minute
)

var (
	update  = flag.Bool("update", false, "write the counts to "+expectedFile)
	verbose = flag.Bool("v", false, "print every round, and the files that run the most statements")
	onDisk  = flag.Bool("disk", false, "keep the nodes' data in $TMPDIR, even if there is room in memory")
	program = flag.String("confined", "", "for its own use: it is already on one core, and has built this `program`")
	alone   = flag.Bool("packets", false, "for its own use: it has a network to itself")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	run := check
	if *program == "" {
		run = buildAndConfine
	}
	if err := run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "cost:", err)
		os.Exit(1)
	}
}

// buildAndConfine builds nodes that count their statements, and runs this program again, confined.
func buildAndConfine(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "drover-cost-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	built := filepath.Join(dir, "drover")
	build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-tags", "counters", "-cover", "-covermode", "atomic",
		"-coverpkg", "./...,go.etcd.io/raft/v3/...", "-o", built, "./cmd/drover")
	if out, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build: %w\n%s", err, out)
	}
	return runConfined(ctx, append([]string{"-confined", built}, os.Args[1:]...))
}

func check(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	text, err := os.ReadFile(expectedFile)
	if err != nil {
		return err
	}
	want, err := parseExpected(string(text))
	if err != nil {
		return fmt.Errorf("%s: %w", expectedFile, err)
	}
	got, err := measure(ctx, *program, flag.Args())
	if err != nil {
		return err
	}
	if *update && !got.inMemory {
		return errors.New("the expected counts are of data in memory, which takes 4 GiB in " + memory)
	} else if *update {
		text := formatExpected(got, want)
		fmt.Print(text)
		return os.WriteFile(expectedFile, []byte(text), 0o644)
	}
	if !judge(os.Stdout, got, want) {
		return errors.New("a count has risen. -v says where the statements run. If it is worth it, run `go run ./tools/cost -update`, and say why in the commit")
	}
	return nil
}
