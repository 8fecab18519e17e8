package e2e

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

func TestAConnectionThatLosesItsCertificateEndsItsWork(t *testing.T) {
	needsCores(t, 2)
	s := secured{cluster: start(t, localcluster.Options{Nodes: 1, TLS: true})}
	for _, holder := range []string{"leaver", "stayer"} {
		s.run("certs", "client", holder, "--role", "read-write", "--ca", s.AuthorityDir())
	}
	ctx, db := testContext(t), redis.NewClient(&redis.Options{Addr: s.Node(0).RESP, TLSConfig: s.as(t, "stayer"), ReadTimeout: hangTimeout})
	defer db.Close()
	worker, err := tls.Dial("tcp", s.Node(0).RESP, s.as(t, "leaver"))
	check(t, err)
	defer worker.Close()
	check(t, worker.SetDeadline(time.Now().Add(hangTimeout)))
	fmt.Fprint(worker, "BLPOP jobs 0\r\nSET total overwritten\r\n")
	awaitBlocked(t, db, 1)

	s.run("certs", "revoke", "leaver", "--ca", s.AuthorityDir())
	if replies, _ := io.ReadAll(worker); len(replies) > 0 {
		t.Errorf("the worker gets %q", replies)
	}
	check(t, db.RPush(ctx, "jobs", "job").Err())
	awaitBlocked(t, db, 0)
	if jobs, total := db.LLen(ctx, "jobs").Val(), db.Exists(ctx, "total").Val(); jobs != 1 || total != 0 {
		t.Errorf("%d jobs are left, and the write behind the pop has applied %d times", jobs, total)
	}
}

// A client that closes TLS in good order waits for the node's answer before it closes its socket.
func TestNoPopRunsForAClientThatHasClosedOnlyItsTLS(t *testing.T) {
	needsCores(t, 2)
	s := secured{cluster: start(t, localcluster.Options{Nodes: 1, TLS: true})}
	s.run("certs", "client", "worker", "--role", "read-write", "--ca", s.AuthorityDir())
	ctx, db := testContext(t), redis.NewClient(&redis.Options{Addr: s.Node(0).RESP, TLSConfig: s.as(t, "worker"), ReadTimeout: hangTimeout})
	defer db.Close()
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		for _, behind := range []string{"", strings.Repeat("PING\r\n", 4000)} {
			block := func() *tls.Conn {
				cfg := s.as(t, "worker")
				cfg.MaxVersion = version
				worker, err := tls.Dial("tcp", s.Node(0).RESP, cfg)
				check(t, err)
				t.Cleanup(func() { worker.Close() })
				check(t, worker.SetDeadline(time.Now().Add(hangTimeout)))
				fmt.Fprint(worker, "BLPOP jobs 0\r\n")
				awaitBlocked(t, db, 1)
				fmt.Fprint(worker, behind)
				return worker
			}
			gone := block()
			check(t, gone.CloseWrite())
			if replies, err := io.ReadAll(gone); len(replies) > 0 || err != nil {
				t.Fatalf("the worker that has left gets %.100q, and %v", replies, err)
			}

			stays := block()
			check(t, db.RPush(ctx, "jobs", "job").Err())
			fmt.Fprint(stays, "QUIT\r\n")
			want := "*2\r\n$4\r\njobs\r\n$3\r\njob\r\n" + strings.ReplaceAll(behind, "PING", "+PONG") + "+OK\r\n"
			if replies, err := io.ReadAll(stays); string(replies) != want {
				t.Fatalf("the worker that stays gets %d bytes, %.100q, and %v", len(replies), replies, err)
			}
		}
	}
}

func awaitBlocked(t *testing.T, db *redis.Client, count int) {
	t.Helper()
	eventually(t, func() error {
		if info := db.Info(testContext(t), "clients").Val(); !strings.Contains(info, fmt.Sprint("blocked_clients:", count)) {
			return fmt.Errorf("the node says %q", info)
		}
		return nil
	})
}

// Workers connect again after a close, and some exit at an error.
func TestAShutdownClosesAWorkerWhoseLastPopBroughtAJob(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1})
	db := c.port(c.Node(0))
	var workers []*bufio.Reader
	for i := range 10 {
		worker, err := net.Dial("tcp", c.Node(0).RESP)
		check(t, err)
		defer worker.Close()
		check(t, worker.SetDeadline(time.Now().Add(hangTimeout)))
		db.says("1", "rpush", key(i), "job")
		fmt.Fprintf(worker, "BLPOP %s 0\r\n", key(i))
		replies := bufio.NewReader(worker)
		for line := ""; line != "job\r\n"; check(t, err) {
			line, err = replies.ReadString('\n')
		}
		fmt.Fprintf(worker, "BLPOP %s 0\r\n", key(i))
		workers = append(workers, replies)
	}
	awaitBlocked(t, db.Client, len(workers))
	check(t, c.Node(0).Stop(testContext(t)))
	for _, replies := range workers {
		if rest, _ := io.ReadAll(replies); len(rest) > 0 {
			t.Errorf("a worker gets %q", rest)
		}
	}
}
