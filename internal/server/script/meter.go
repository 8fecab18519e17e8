package script

import (
	"fmt"
	"time"
)

const (
	// A request with a script may take maxTime, apart from its waits.
	maxTime = 500 * time.Millisecond

	// No more than this is counted between two readings of the clock, since the process may have stood still. An error is for a script that would fail again.
	maxGap = maxTime / 5

	// The clock is read once in so many steps. A step is an instruction, or as much other work, such as a pass over bytesPerStep.
	stepsPerLook, bytesPerStep = 1 << 10, 64

	// From so many steps on, a request needs a turn.
	longSteps = 4 * stepsPerLook
)

// A Host shares a node among requests.
type Host interface {
	// Reserve grants memory, and TakeTurn a core, both until the request ends. Short ones need neither.
	Reserve(bytes int) error
	TakeTurn() error
	// Ran returns how long the request has run so far, without its waits for a turn or for keys.
	Ran() time.Duration
}

// A Meter counts the work of one request: all of its scripts, and the commands within and between them.
type Meter struct {
	Host
	steps, looked int           // So far, and at the latest reading of the clock.
	ran, charged  time.Duration // At that reading.
	timed         bool          // It has begun a script. Until then its own length bounds its work.
}

// Command is told of each before it is carried out, and of the bytes that it goes over. An error must end the request.
func (m *Meter) Command(args, bytes int) error {
	const stepsPerArg, copiedPerStep = 16, 1 << 10
	return m.count(args*stepsPerArg + bytes/copiedPerStep)
}

// Compile is Command for the compiling of so much source.
func (m *Meter) Compile(bytes int) error {
	m.timed = true
	return m.count(bytes / 2)
}

func (m *Meter) count(steps int) error {
	m.steps += steps
	if m.steps-m.looked < stepsPerLook {
		return nil
	}
	m.looked = m.steps
	if m.timed {
		ran := m.Ran()
		m.ran, m.charged = ran, m.charged+min(ran-m.ran, maxGap)
	}
	if m.charged > maxTime {
		return fmt.Errorf("%w: it ran for over %v", ErrLimit, maxTime)
	} else if m.steps >= longSteps {
		return m.TakeTurn()
	}
	return nil
}
