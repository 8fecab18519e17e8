package e2e

import (
	"bufio"
	"fmt"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// docs/redis.md: DBSIZE "may be off by a quarter, plus 16 keys for each range". Here each range has
// some short counters, and is then given one value of 15 KB, which is too little to have it measured again.
func TestDBSizeKeepsItsBoundWhenALongValueFollowsShortOnes(t *testing.T) {
	needsCores(t, 2)
	const parts, shortKeys = 10, 17
	c := start(t, localcluster.Options{})
	split, short, long := []string{"split"}, dataset{}, dataset{}
	for part := range parts {
		split = append(split, fmt.Sprintf("u%d:", part))
		for i := range shortKeys {
			short[fmt.Sprintf("u%d:%02d", part, i)] = "1"
		}
		long[fmt.Sprintf("u%d:page", part)] = strings.Repeat("v", 15_000)
	}
	c.run(split...)
	c.store(short)
	time.Sleep(3 * time.Second) // The ranges measure themselves.
	c.store(long)
	time.Sleep(15 * time.Second) // Longer than any rest between measurements.

	conn, err := net.Dial("tcp", c.Node(0).RESP)
	check(t, err)
	defer conn.Close()
	fmt.Fprint(conn, "DBSIZE\r\n")
	reply, err := bufio.NewReader(conn).ReadString('\n')
	check(t, err)
	got, err := strconv.Atoi(strings.Trim(reply, ":\r\n"))
	check(t, err)
	keys := len(c.contents())
	if most := keys + keys/4 + 16*len(c.ranges()); got > most {
		t.Fatalf("DBSIZE is %d. There are %d keys, so it may be %d at most", got, keys, most)
	}
}
