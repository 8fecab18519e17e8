package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/drover-kv/drover/internal/disk/engine/dbfiles"
	"github.com/drover-kv/drover/internal/disk/engine/interval"
)

// This file deals with the damaged files that a salvage had no room to take out. See journal/bugs/cramped-salvage-frees-nothing.md.

var (
	errRoomToFinish = errors.New("there is now room to take out the damaged files that a salvage had to leave")
	errStillNeeded  = errors.New("a key still needs a bad block")
)

// finishSalvage stops the DB for the rest of an unfinished salvage, once there is room and no other node is restarting.
// Either may never come about, so meanwhile it has the DB free its dead values, which often takes out the files too.
func (db *DB) finishSalvage() {
	const mostLooksPerTry = 12
	for look, nextTry := 1, 1; len(db.unfinished.Files) > 0; look++ {
		db.sleep(roomCheckGap)
		if db.Err() != nil || db.closing.Load() {
			return
		}
		files, err := db.liveFiles()
		switch room := db.opts.Room(); {
		case err == nil && !slices.ContainsFunc(files, db.unfinished.Has):
			db.resumeRewrites()
			return
		case room.Free > db.unfinished.FreeBytes && !db.opts.Postpone():
			_ = db.reportDamage(db.fs.PathJoin(db.dir, dbfiles.UnfinishedName), errRoomToFinish)
		case !db.blobsSound.Load() && !room.OnlyForLog() && look >= nextTry:
			if err := db.isolateDamage(); err != nil && db.Err() == nil {
				db.opts.Logger.Warn("deleted values keep their room for now, because of the damaged files", "err", err)
			}
			nextTry = look + min(look, mostLooksPerTry)
		}
	}
}

func (db *DB) resumeRewrites() {
	db.blobsSound.Store(true)
	db.reclaimer.due.Raise()
}

// isolateDamage compacts until no table leads to a bad block, and then lets background work read blob files again. A rewrite reads only
// the blocks that tables refer to, but those include the blocks of keys that the salvage has deleted. These compactions copy no value from a blob file.
func (db *DB) isolateDamage() error {
	const mostRounds = 4
	for round := 0; ; round++ {
		tables, err := db.tablesOfDamage()
		if err != nil {
			return err
		} else if len(tables) == 0 {
			break
		} else if round == mostRounds {
			return cmp.Or(db.findNewDamage(tables[0].Users[0]), errStillNeeded)
		}
		for _, table := range tables {
			if err := db.replaceTable(table); err != nil {
				return err
			}
		}
	}
	isolated := db.unfinished
	isolated.Isolated = true
	if err := dbfiles.WriteJSON(db.opts.FS, db.fs.PathJoin(db.dir, dbfiles.UnfinishedName), isolated); err != nil {
		return err
	}
	db.resumeRewrites()
	return nil
}

// tablesOfDamage returns the tables that refer to a bad block of a listed file, or are listed themselves: the
// values of a cut table would be rewritten for ever. Tables come only from tables and from new writes, so once there is none, there never is.
func (db *DB) tablesOfDamage() (tables []dbfiles.File, _ error) {
	version, hold, err := pinVersion(db.pebble.DebugCurrentVersion, db.pebble, nil)
	if err != nil {
		return nil, err
	}
	defer hold.Close()
	for _, level := range version.Levels {
		for t := range level.All() {
			number := t.TableBacking.DiskFileNum
			table := dbfiles.File{
				Name: fmt.Sprintf("%v.sst", number), Number: uint64(number),
				Users: []interval.Interval{interval.Of(string(t.Smallest().UserKey), string(t.Largest().UserKey)+"\x00")},
			}
			sound := !db.unfinished.Has(table)
			for i, reference := range t.BlobReferences {
				stored, _ := version.BlobFiles.Lookup(reference.FileID)
				if values := (dbfiles.File{Name: blobName(uint64(stored))}); sound && db.unfinished.Has(values) {
					sound, err = db.inspector.InspectReference(table, i, values)
				}
				if err != nil {
					return nil, err
				}
			}
			if !sound {
				tables = append(tables, table)
			}
		}
	}
	return tables, nil
}

// replaceTable merges a table with all that hides its keys. It goes cell by cell, so that each compaction fits on a full disk.
func (db *DB) replaceTable(table dbfiles.File) error {
	levels, err := db.pebble.SSTables()
	if err != nil || !db.isLive(table) {
		return err
	}
	keys := table.Users[0]
	from := []byte(keys.Start)
	for _, to := range append(cellBounds(levels, db.opts.Room().Reserve), []byte(keys.End)) {
		if string(to) <= string(from) || string(to) > keys.End {
			continue
		}
		if err := db.compact(from, to); err != nil {
			return err
		}
		from = to
	}
	if !db.isLive(table) {
		return nil
	}
	if keys.End == keys.Start+"\x00" { // A table of one key has no gap within it.
		return db.compactAcross(noKeyBefore(keys.Start), noKeyAfter(keys.Start))
	}
	return db.compactAfter(keys.Start)
}

// findNewDamage reads the values of some keys. If a listed file has gone bad in
// another place since the salvage, a replica needs that block, and the read stops the DB as a client's would.
func (db *DB) findNewDamage(keys interval.Interval) error {
	db.scrubber.AwaitTurn()
	it, err := db.pebble.NewIter(iterOptions(keys))
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil && db.Err() == nil; it.Next() {
		_, err = it.ValueAndErr()
	}
	return db.noteDamage(closeIter(it, err))
}
