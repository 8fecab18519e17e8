package chain

import (
	"errors"
	"fmt"
)

// CheckInvariants returns an error if the commands are not as Chain says, or if its counts are wrong.
// It visits every command, so it is for tests and the simulator. Do not call it between Hear and Collect.
func (ch *Chain) CheckInvariants() error {
	if ch.head != nil && ch.head.answered {
		return errors.New("the chain's head has an answer")
	}
	var counted Chain
	var before *Command
	for c := ch.head; c != nil; before, c = c, c.next {
		if c.stage == waiting {
			continue
		}
		if before != nil && (before.stage != linked || c.stage != linked || c.seq != before.seq+1) {
			return fmt.Errorf("a chain has sent a command (stage %d, number %d) behind one (stage %d, number %d) that it cannot follow", c.stage, c.seq, before.stage, before.seq)
		}
		if c.stage == linked {
			counted.count(c, +1)
			counted.session.Seq = c.seq
		}
		if c.failed {
			counted.failures++
		}
	}
	if counted.links > 0 && counted.session.Seq != ch.session.Seq {
		return fmt.Errorf("the chain's last link is number %d, but its session has reached %d", counted.session.Seq, ch.session.Seq)
	}
	counts := func(ch *Chain) [5]int { return [...]int{ch.links, ch.writes, ch.bytes, ch.failures, ch.limited} }
	if counts(&counted) != counts(ch) {
		return fmt.Errorf("the chain has %v links, writes, bytes, failures and limited links, but counts %v", counts(&counted), counts(ch))
	}
	return nil
}
