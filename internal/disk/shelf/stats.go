package shelf

// Stats are a store's sizes, and its counts since it was opened.
type Stats struct {
	Shelves, Files int
	// BaseBytes is what shelves use of bases. FrozenBytes is the part of that which is still to be folded out of Options.Frozen.
	BaseBytes, FrozenBytes int64
	// FileBytes is the size of the files that shelves use. LaterBytes is what they use of trays, where an overwritten value may still count.
	FileBytes, LaterBytes int64
	// ShrunkBytes is the part of BaseBytes that surveys have found to be deleted, or replaced by less.
	ShrunkBytes int64
	// StuckBytes is the part of TrayBytes that failed reads keep on the disk.
	TrayBytes, StuckBytes int64
	// RetiredBytes are files that wait for a checkpoint, and DoomedBytes files that wait to be deleted.
	RetiredBytes, DoomedBytes int64
	// Unfoldable counts the shelves that a fold could not read.
	Unfoldable int

	// MemoryBytes is what the store holds now, outside folds and scans. BufferBytes is the part that is on no disk yet.
	MemoryBytes, BufferBytes int64
	// UnwrittenBytes is the most that the next checkpoint must write. Each key is in two lists.
	UnwrittenBytes int64
	// IndexBytes and ListBytes are what all indexes, and all keys of later writes, would take if they were loaded.
	IndexBytes, ListBytes int64
	// ShortOfMemory says that memory and not room decides when to fold, so more is written, or that reads must load indexes again.
	ShortOfMemory bool

	Mood Mood
	// Pressure is about 1 while folds keep up. They hurry above that, and writers are slowed above 1.5.
	Pressure float64
	// WantsCheckpoint says that one would free much room, or shorten the next start.
	WantsCheckpoint bool

	Reads, ReadBytes, WrittenBytes, SpilledBytes, FoldedBytes int64
	Folds, Carries, Loads                                     int64

	spare, trayRoom, listRoom    int64
	trayPressure, growthPressure float64
	awaitsFrozen                 bool
}

// Stats never waits for the disk.
func (s *Store) Stats() Stats {
	stats := *s.stats.Load()
	stats.DoomedBytes = s.dir.doomedBytes.Load()
	stats.MemoryBytes += s.runs.Total()
	stats.Reads, stats.ReadBytes, stats.WrittenBytes = s.dir.reads.Load(), s.dir.readBytes.Load(), s.dir.writtenBytes.Load()
	stats.FoldedBytes = s.foldedBytes.Load()
	stats.Loads = s.runs.Loads()
	return stats
}

func (s *Store) publishStats() {
	stats := s.currentStats()
	s.stats.Store(stats)
	if s.hasChores(stats) {
		s.choreWanted.Raise()
	}
	if stats.WantsCheckpoint && !s.checkpoints.open {
		s.opts.OnCheckpointWanted()
	}
}

// currentStats needs the writing lock.
func (s *Store) currentStats() *Stats {
	o, sums := &s.opts, &s.sums
	stats := &Stats{
		Shelves: s.shelves.Len(), Files: len(s.files), BaseBytes: sums.baseBytes, FrozenBytes: sums.frozenBytes,
		RetiredBytes: s.checkpoints.retiredBytes, Unfoldable: s.chores.unfoldable.Len(),
		MemoryBytes: sums.bufferBytes + sums.runBytes, BufferBytes: sums.bufferBytes, IndexBytes: sums.indexBytes, ListBytes: sums.listBytes,
		LaterBytes: sums.laterBytes, SpilledBytes: sums.spilledBytes, Folds: s.chores.folds, Carries: s.chores.carries,
		ShrunkBytes: sums.shrinkage,
		trayRoom:    o.trayBytesFor(sums.baseBytes),
		listRoom:    max(o.residentBytes()*4/5-sums.indexBytes, o.residentBytes()/4, 1),
	}
	stats.UnwrittenBytes = 2 * (sums.bufferBytes + sums.runBytes)
	stats.spare, stats.Mood = o.Spare(), s.chores.mood
	stats.awaitsFrozen = sums.frozenBytes > 0 && o.AwaitsFrozen(stats.RetiredBytes+s.dir.doomedBytes.Load() > 0)
	if stats.Mood == Patient { // A drop frees nothing of trays, so it must not take their room.
		stats.trayRoom = max(stats.trayRoom, o.trayBytesFor(sums.baseFileBytes))
	}
	stats.trayRoom = min(stats.trayRoom+min(o.BusyTrayBytes, max(stats.spare, 0)/8), max(stats.spare, o.leastTrayBytes()))
	for _, f := range s.trays {
		stats.TrayBytes += f.size.Load()
		stats.StuckBytes += f.stuckBytes
	}
	stats.FileBytes = stats.TrayBytes + sums.baseFileBytes
	room := float64(stats.TrayBytes-stats.StuckBytes) / float64(stats.trayRoom)
	// However short memory is, trays get a sixteenth of their room. Beyond that, loading lists again is the lesser cost.
	memory := min(float64(sums.listBytes-sums.stuckListBytes)/float64(stats.listRoom), 16*room)
	stats.trayPressure = max(room, memory)
	if sums.excessBytes+sums.excessListBytes > 0 {
		stats.growthPressure = 1 + max(float64(sums.excessBytes)/float64(8*o.ShelfBytes), float64(sums.excessListBytes)/float64(o.shelfListBytes()))
	}
	stats.Pressure = max(stats.trayPressure, stats.growthPressure)
	stats.ShortOfMemory = memory > max(room, clearingFrom*3/4) || sums.indexBytes+sums.listBytes > o.residentBytes()
	stats.Pressure = max(stats.Pressure, s.roomPressure(stats))
	mayWait := max(min(stats.trayRoom/8, stats.spare/4), 0)
	if stats.Mood == Thrifty {
		mayWait = 0
	}
	stats.WantsCheckpoint = stats.RetiredBytes > mayWait || len(s.checkpoints.keptStages) > manyKeptStages
	return stats
}
