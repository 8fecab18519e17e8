package transport

const (
	// A client whose frames usually have this many items always has more waiting, so
	// its next frame is close behind. One such frame may be chance.
	streamingItems = 3

	// inflowFrames is about how many frames "usually" covers, and the most that one counts for.
	inflowFrames = 8
)

// An inflow is the number of items that a client's frames have had of late.
type inflow float64

func (f *inflow) add(items int) { *f += (inflow(min(items, inflowFrames)) - *f) / inflowFrames }

func (f *inflow) streaming() bool { return *f >= streamingItems }
