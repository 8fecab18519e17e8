package ranges

// A Recovery numbers the runs of `drover recover`, from 1. Zero is the time before the first.
//
// A recovery replaces ranges that can no longer commit by new ones. Nobody knows how far the lost
// stores had counted, so the new ranges start at a generation that no older range can reach.
type Recovery uint32

const recoveryShift = 32

// FirstGeneration returns the generation at which the ranges that r rebuilds start.
func (r Recovery) FirstGeneration() Generation { return Generation(r) << recoveryShift }

// Recovery returns the last recovery that rebuilt the keys of a range at generation g.
func (g Generation) Recovery() Recovery { return Recovery(g >> recoveryShift) }

// Replaces reports whether d proves that a recovery has replaced the user range that old describes.
// A range keeps its first key for as long as it exists, so it is gone once another holds that key.
func (d *Descriptor) Replaces(old *Descriptor) bool {
	return d.Generation.Recovery() > old.Generation.Recovery() && d.Span.Contains([]byte(old.Span.Start))
}
