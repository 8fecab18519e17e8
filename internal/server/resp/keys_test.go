package resp

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
)

func TestOnlyTheIncrementsThatOverflowFail(t *testing.T) {
	c := open(t, nil).dial()
	c.script(strings.NewReplacer("LESS2", fmt.Sprint(math.MaxInt64-2), "LESS1", fmt.Sprint(math.MaxInt64-1), "MAX", fmt.Sprint(math.MaxInt64)).Replace(`
		SET a LESS2 => OK
		INCR a => LESS1
		INCRBY a 2 => -ERR
		INCR a => MAX
		INCR a => -ERR
		DECR a => LESS1`))
}

func TestAPipelineOnFewKeysActsAsIfRunInOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		rng := rand.New(rand.NewPCG(3, 4))
		c := open(t, func(d *frontend) {
			d.fake.before = func(wire.Request, time.Duration) error { time.Sleep(rand.N(100 * time.Microsecond)); return nil }
		}).dial()
		serial := open(t, nil).dial()
		var lines, want []string
		for i := range 4000 {
			key := fmt.Sprint("k", rng.IntN(2))
			line := []string{
				"GET " + key, "GET " + key, "INCR " + key, "INCRBY " + key + " 7", "DECR " + key, "DECRBY " + key + " 3", fmt.Sprint("SET ", key, " ", i),
				fmt.Sprint("SET ", key, " ", -i), "SET " + key + " text", "SET " + key + " 0 NX", "DEL " + key, "MGET k0 k1", "RANGE k0 k2", "MGET " + key,
			}[rng.IntN(14)]
			serial.send(line)
			lines, want = append(lines, line), append(want, serial.reply())
		}
		c.send(lines...)
		c.expect(want...)
	})
}
