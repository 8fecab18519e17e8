package e2e

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
)

// All disks stand still while an increment is in the leader's log, and its deadline passes. Whichever reads succeed from then on
// must agree with those after the disks have come back. The simulator aims at the exact moments; this follows the real client's deadline.
func TestAReadAfterAWritesDeadlineTellsForGood(t *testing.T) {
	needsCores(t, 2)
	c := startFaulty(t, 3)
	c.run("put", "k", "0")
	c.wait()
	writer, reader, k := c.dial(c.Nodes()...), c.dial(c.Nodes()...), []byte("k")
	reads := map[string]func(context.Context) (string, error){
		"a get": func(ctx context.Context) (string, error) {
			value, _, err := reader.Get(ctx, k)
			return string(value), err
		},
		"a scan": func(ctx context.Context) (value string, _ error) {
			for pair, err := range reader.Scan(ctx, nil, nil, 1) {
				if err != nil {
					return "", err
				}
				value = string(pair.Value)
			}
			return value, nil
		},
		"ReadTogether": func(ctx context.Context) (string, error) {
			values, err := reader.ReadTogether(ctx, k, []byte("other"))
			if err != nil {
				return "", err
			}
			return string(values[0]), nil
		},
	}
	for name, read := range reads {
		_, err := writer.Increment(testContext(t), k, 1)
		check(t, err)
		_, err = read(testContext(t))
		check(t, err)

		var heals []func()
		for _, n := range c.Nodes() {
			heals = append(heals, c.stopDisk(n))
		}
		eventually(t, func() error { // The disks stop a moment later.
			ctx, cancel := context.WithTimeout(testContext(t), 300*time.Millisecond)
			defer cancel()
			if _, err := writer.Increment(ctx, k, 1); !errors.Is(err, client.ErrUnknown) {
				return errors.Join(errors.New("no increment has ended as unknown"), err)
			}
			<-ctx.Done()
			return nil
		})
		ctx, cancel := context.WithTimeout(testContext(t), time.Second)
		early, earlyErr := read(ctx)
		cancel()
		for _, heal := range heals {
			heal()
		}
		eventually(t, func() error { return writer.Put(testContext(t), []byte("other"), nil) }) // It follows the increment in the log.
		late, _, err := writer.Get(testContext(t), k)
		check(t, err)
		if earlyErr == nil && early != string(late) {
			t.Errorf("%s found %s after the deadline, and yet the count became %s", name, early, late)
		}
	}
}
