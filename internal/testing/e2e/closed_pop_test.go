package e2e

import (
	"crypto/tls"
	"fmt"
	"io"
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
	awaitBlocked := func(count int) {
		eventually(t, func() error {
			if info := db.Info(ctx, "clients").Val(); !strings.Contains(info, fmt.Sprint("blocked_clients:", count)) {
				return fmt.Errorf("the node says %q", info)
			}
			return nil
		})
	}
	worker, err := tls.Dial("tcp", s.Node(0).RESP, s.as(t, "leaver"))
	check(t, err)
	defer worker.Close()
	check(t, worker.SetDeadline(time.Now().Add(hangTimeout)))
	fmt.Fprint(worker, "BLPOP jobs 0\r\nSET total overwritten\r\n")
	awaitBlocked(1)

	s.run("certs", "revoke", "leaver", "--ca", s.AuthorityDir())
	if replies, _ := io.ReadAll(worker); len(replies) > 0 {
		t.Errorf("the worker gets %q", replies)
	}
	check(t, db.RPush(ctx, "jobs", "job").Err())
	awaitBlocked(0)
	if jobs, total := db.LLen(ctx, "jobs").Val(), db.Exists(ctx, "total").Val(); jobs != 1 || total != 0 {
		t.Errorf("%d jobs are left, and the write behind the pop has applied %d times", jobs, total)
	}
}
