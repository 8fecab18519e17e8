package resp

import (
	"crypto/tls"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/rights"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/coordinator"
	"github.com/drover-kv/drover/internal/cluster/membership"
)

// A changing has one password, "mine", whose role changes. Any other is ReadOnly.
type changing struct {
	shop
	role atomic.Int32
}

func (*changing) Connect(*tls.ConnectionState) Access { return NoAccess }

func (a *changing) Login(_, password string) Grant {
	now := func() Access {
		return map[bool]Access{true: Access(a.role.Load()), false: ReadOnly}[password == "mine"]
	}
	return Grant{Access: now(), Credential: password, Name: "shop", Recheck: now}
}

// openChanging has 40 keys under own/, which take 20 pages. It calls atPage with the number of each.
func openChanging(t *testing.T, role Access, allowFlush string, atPage func(*changing, int32)) (*frontend, *changing, *client) {
	a, list := new(changing), membership.Alone(1, membership.Member{ID: 1})
	a.role.Store(int32(role))
	a.grant("", "own/")
	if err := list.Set("allow-flush", allowFlush); err != nil {
		t.Fatal(err)
	}
	var mu sync.Mutex
	var pages int32
	d := open(t, func(d *frontend) {
		d.Auth, d.Rights = a, func(string) *rights.Rights { return a.rights.Load() }
		d.fake.data[coordinator.MemberListKey] = list.Encode()
		for i := range 40 {
			d.fake.data[fmt.Sprint("own/", 10+i)] = []byte("7")
		}
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			if req.Op == wire.Scan && req.Range != ranges.SystemRange && atPage != nil {
				mu.Lock()
				defer mu.Unlock()
				pages++
				atPage(a, pages)
			}
			return nil
		}
	})
	c := d.dial()
	c.script("AUTH mine => OK")
	return d, a, c
}

func TestWorkOnASpanEndsWithItsRight(t *testing.T) {
	for _, ending := range []struct {
		name string
		role Access
		end  func(*changing)
	}{
		{"a withdrawn grant", Limited, func(a *changing) { a.grant("", "") }},
		{"a narrowed grant", Limited, func(a *changing) { a.grant("", "own/1") }},
		{"a lapsed lease", Limited, func(a *changing) { a.rights.Store(nil) }},
		{"a limited password", Limited, func(a *changing) { a.role.Store(int32(NoAccess)) }},
		{"a removed password", ReadWrite, func(a *changing) { a.role.Store(int32(NoAccess)) }},
		{"a lowered role", ReadWrite, func(a *changing) { a.grant("", ""); a.role.Store(int32(Limited)) }},
	} {
		for _, command := range []string{"DELRANGE own/ own0", "FLUSHDB", "DBSIZE", "KEYS own/*", "RANGE own/ own0", "SCAN 0 MATCH own/* COUNT 100 TYPE string"} {
			bubble.Test(t, func(t *testing.T) {
				var last atomic.Int32
				d, _, c := openChanging(t, ending.role, "true", func(a *changing, page int32) {
					last.Store(page)
					if page == 3 {
						ending.end(a)
					}
				})
				want, gone := "-NOPERM", 0
				if strings.Contains(command, "DEL") || command == "FLUSHDB" {
					want, gone = "-UNKNOWN", 4
				} else if ending.name == "a lapsed lease" {
					want = "-TRYAGAIN"
				}
				mostPages := int32(3)
				if command == "DBSIZE" { // It reads several stretches at once.
					mostPages += countingTurns
				}
				got := c.ask(strings.Fields(command))
				if left := len(d.fake.contents()) - 1; got != want || last.Load() > mostPages || left != 40-gone {
					t.Errorf("after %s, %s gets %s, has read %d pages, and leaves %d keys", ending.name, command, got, last.Load(), left)
				}
			})
		}
	}
}

func TestADeletionOutlivesAChangeThatLeavesItsRight(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, _, c := openChanging(t, Limited, "false", func(a *changing, _ int32) { a.grant("lent/", "own x/") })
		c.script("DELRANGE own/ own0 => 40")
	})
}

func TestNoLoginWidensATransaction(t *testing.T) {
	for _, login := range []string{"AUTH reader", "HELLO 2 AUTH default reader"} {
		bubble.Test(t, func(t *testing.T) {
			d, a, c := openChanging(t, Limited, "false", nil)
			becomes := func(role Access) {
				a.role.Store(int32(role))
				time.Sleep(2 * recheckInterval)
			}
			c.script("MULTI => OK")
			becomes(NoAccess)
			c.script(login + " => -NOPERM")
			becomes(Limited)
			c.script("SET secret 1 => QUEUED\nEXEC => -EXECABORT")

			becomes(ReadWrite)
			c.script("MULTI => OK\n" + login + " => -NOPERM\nEXEC => -EXECABORT\nMULTI => OK\nSET secret 1 => QUEUED")
			becomes(ReadOnly)
			c.script("EXEC => -NOPERM")
			if _, written := d.fake.contents()["secret"]; written {
				t.Error("it has written")
			}
		})
	}
}

func TestADelRangeOfEverythingIsAFlush(t *testing.T) {
	for _, span := range [][]string{{"", ""}, {"\x00", ""}, {"", "\xff"}, {" ", "~"}, {"0", "zzz"}} {
		for allowed, want := range map[string]string{"false": "-ERR", "true": "41"} {
			bubble.Test(t, func(t *testing.T) {
				d, _, c := openChanging(t, ReadWrite, allowed, nil)
				if got := c.ask(append([]string{"delrange"}, span...)); got != want || (len(d.fake.contents()) == 0) != (allowed == "true") {
					t.Errorf("%q gets %s while allow-flush is %s", span, got, allowed)
				}
				c.ask([]string{"set", "x", "1"})
				if got := c.ask([]string{"delrange", "t", ""}); got != "1" {
					t.Errorf("a part of the keys gets %s", got)
				}
			})
		}
	}
}

func TestADeletionThatCannotBeLoggedIsRefused(t *testing.T) {
	var line atomic.Value
	d := open(t, func(d *frontend) {
		d.Audit = func(_ time.Duration, _, _ string, args ...any) bool { return line.Swap(fmt.Sprint(args...)) == nil }
	})
	long := strings.Repeat("k", wire.MaxKeyBytes)
	d.dial().script("DELRANGE b b => 0\nDELRANGE " + long + " l => 0")
	if logged := line.Load().(string); len(logged) > 500 {
		t.Errorf("it has logged %d bytes", len(logged))
	}
	d.dial().script("SET a 1 => OK\nDELRANGE a b => -TRYAGAIN")
	d.dial().script("GET a => '1'")
}

func TestACommandWaitsBrieflyForTheGrants(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, s, c := openShop(t)
		s.rights.Store(nil)
		time.AfterFunc(300*time.Millisecond, func() { s.grant("", "own/") })
		c.script("SET own/1 1 => OK")
		s.rights.Store(nil)
		c.script("GET own/1 => -TRYAGAIN")
		began := time.Now()
		c.script("GET own/1 => -TRYAGAIN")
		if time.Since(began) > time.Second {
			t.Error("it has waited again")
		}
	})
}
