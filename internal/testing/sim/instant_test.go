package sim

import "cmp"

// backUp takes one step of a backup: "hold" and "release" for the nodes named, and then "read", which ends it. A hold may last "for=D".
func (s *script) backUp(a args) {
	if s.backup == nil {
		s.backup = s.newBackup()
	}
	switch b := s.backup; a.words[0] {
	case "hold":
		onNodes(func(n *node) { b.hold(n.process, 0, duration(cmp.Or(a.named["for"], "20s"))) })(s, a)
	case "release":
		onNodes(func(n *node) { b.release(n.process, 0) })(s, a)
	case "read":
		if values, err := b.contents(); err != nil {
			s.printf("no instant: %v", err)
		} else {
			s.printf("the instant has %s", values)
		}
		s.backup = nil
	}
	s.runFor(us)
}
