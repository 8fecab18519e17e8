package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

const lease = 1162 * time.Millisecond

// A node's clock loses time at random, and messages take any time to arrive. The asker's clock is as slow as it may be.
func TestNoVoucherOutlastsALease(t *testing.T) {
	type moment struct {
		real time.Duration
		read Time
	}
	rng, vouched := rand.New(rand.NewPCG(1, 2)), 0
	for range 2000 {
		var asker Asker
		now := moment{read: 1}
		past := []moment{now}
		for range 100 {
			step := time.Duration(rng.Int64N(int64(400 * time.Millisecond)))
			now = moment{now.real + step, now.read.Add(step * []time.Duration{101, 101, 100, 92, 0}[rng.IntN(5)] / 100)}
			past = append(past, now)
			sent := past[max(len(past)-1-rng.IntN(4), 0)].real
			asker.Hear(Time(sent*99/100), now.read)
			v := asker.Vouch(Time(sent * 99 / 100))
			for _, heartbeat := range past {
				if !v.Within(heartbeat.read, lease) {
					continue
				}
				vouched++
				if age := sent - heartbeat.real; age > lease {
					t.Fatalf("%+v vouches for a heartbeat that is %v old", v, age)
				}
			}
		}
	}
	if vouched < 10_000 {
		t.Fatalf("only %d heartbeats were vouched for", vouched)
	}
}

func TestSoundClocksAreVouchedFor(t *testing.T) {
	const oldestEcho = 400 * time.Millisecond
	for _, c := range []struct{ gap, firstDelay time.Duration }{
		{time.Millisecond, 0}, {time.Second, 0}, {20 * time.Second, 0}, {10 * time.Millisecond, 2 * time.Second},
	} {
		var asker Asker
		settled := Time(oldestEcho + 2*tie + 2*c.firstDelay)
		for sent := Time(1); sent < Time(time.Minute); sent = sent.Add(c.gap) {
			now := max(sent, Time(c.firstDelay)).Add(time.Hour)
			asker.Hear(sent, now)
			if sent > settled && !asker.Vouch(sent).Within(now.Add(-oldestEcho), lease) {
				t.Fatalf("%+v: no voucher after %v", c, time.Duration(sent))
			}
		}
	}
}
