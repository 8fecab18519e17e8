package sim

// recover destroys the nodes named, runs `drover recover`, and prints what became of the dead keys.
func (s *script) recover(a args) {
	keepHolds := func() { s.disaster.fenced = true }
	for _, span := range s.recoverWithout(keepHolds, a.nodes...).Spans {
		s.printf("%v is %s", span.Span(), span.Remedy)
	}
}
