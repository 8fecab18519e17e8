// Package archive defines the files of a backup. It does no I/O of its own.
//
// A backup is one flat directory:
//
//	manifest.json   the Summary, and the name and checksum of each page of the index
//	index-ID-N      pages of the Index, which lists every part with its spans, its date and its checksum
//	part-ID-X       the keys, values and deadlines of some spans, as one node read them
//	unfinished      the ID of the backup that is being written, until it has its manifest
//
// The manifest is written last, so a backup without one is incomplete. The manifest holds its own
// checksum, and through the index that of every other file, so no byte can change unnoticed.
package archive
