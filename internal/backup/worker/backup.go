package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/backup/bucket"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/rpc"
	"github.com/drover-kv/drover/internal/kv/snapshot/flow"
)

// partTime ends a part that is slow to fill, so that progress shows and a failure loses little.
const partTime = 5 * time.Second

// A WriteRequest asks for one part of a backup.
type WriteRequest struct {
	URL    string
	Backup archive.ID
	Spans  []archive.Span // In order. The node should lead their ranges.
	At     *AtInstant     `json:",omitempty"` // For WriteFromShare.
}

// Written answers a WriteRequest. Each key of the request is in either the part's spans or the rest.
type Written struct {
	Part   *archive.Part // Nil if the node could read nothing.
	Rest   []Rest
	Survey *Survey       `json:",omitempty"` // Of the part, from WritePart of version 0.6.0 or later.
	Took   time.Duration `json:",omitempty"` // At least this has passed since the moment from which the part's times to live count.

	// Dated is that moment, on the boot clock of Machine. Version 0.3.0 leaves both zero.
	Dated   clock.Time    `json:",omitempty"`
	Machine clock.Machine `json:",omitempty"`
}

// A Rest is the end of a requested span, or all of it, that is not in the part.
type Rest struct {
	Of     int // The span's place in the request.
	Start  api.Key
	Leader ranges.NodeID // Whom to ask next; zero if that is not known.
	// Refusal says why the node could not read on. It is empty if the part was just full.
	Refusal string `json:",omitempty"`
}

// writePart reads as much of the spans as fills a part, and stores it.
//
// It reads by linearizable scans, a page at a time. So each key has a value that it held during the call,
// a deposed leader can contribute nothing, and no snapshot of the data is kept open. If a range splits
// or moves meanwhile, the pages that were read stay valid, and the caller is told who has the rest.
func (w *Worker) writePart(ctx context.Context, req WriteRequest) (Written, error) {
	survey := new(Survey)
	written, err := w.fillPart(ctx, req, clock.Now(), func(e *exporter, i int) (*Rest, error) {
		e.survey = survey
		return e.export(ctx, req.Spans[i])
	})
	if written.Part != nil {
		survey.Close(written.Part.Spans)
		written.Survey = survey
	}
	return written, err
}

// fillPart stores a part, to which export has added what it could of each span. Times to live count from dated.
//
// Each byte is paced twice, as it is read and as it is sent. Reading costs CPU and disk, and
// sending a whole part at the speed of the link would build a queue in front of Raft's messages.
func (w *Worker) fillPart(ctx context.Context, req WriteRequest, dated clock.Time, export func(e *exporter, span int) (*Rest, error)) (written Written, err error) {
	if !slices.IsSortedFunc(req.Spans, archive.Span.Compare) {
		return written, api.Errorf(api.Invalid, "the spans of a part must be in order")
	}
	if _, err := w.checkPlace(ctx, Place{req.URL, req.Backup}); err != nil {
		return written, err
	}
	err = w.inSlot(ctx, func(content *bytes.Buffer) error {
		e := &exporter{
			Config: w.cfg, out: archive.NewPartWriter(req.Backup, content),
			pacer: pacer{ctx: ctx, wait: w.cfg.Node.PaceOut}, began: clock.Now(), dated: dated,
		}
		written.Dated, written.Machine = dated, clock.ThisMachine()
		defer func() { written.Took = clock.Passed(clock.Now().Sub(dated)) }()
		for i := range req.Spans {
			if rest, err := export(e, i); err != nil {
				return err
			} else if rest != nil {
				rest.Of = i
				written.Rest = append(written.Rest, *rest)
			}
		}
		if part := e.out.Finish(); len(part.Spans) > 0 {
			written.Part = &part
			return w.store(ctx, req.URL, part.File, content.Bytes())
		}
		return nil
	})
	return written, err
}

// A Place is where a backup has been begun.
type Place struct {
	URL    string
	Backup archive.ID
}

// checkPlace makes sure that this node sees the same directory as the one that began the backup.
func (w *Worker) checkPlace(ctx context.Context, req Place) (rpc.None, error) {
	id, err := w.readFile(ctx, FileRequest{URL: req.URL, Name: archive.UnfinishedName})
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = api.Errorf(api.Refused, "this node does not see the backup that was begun at %s; every node must have the same storage there", req.URL)
	case err == nil && archive.ID(id) != req.Backup:
		err = api.Errorf(api.Refused, "another backup is being written to %s; give each its own place", req.URL)
	}
	return rpc.None{}, err
}

func (w *Worker) store(ctx context.Context, url string, file archive.File, content []byte) error {
	b, err := w.openFile(url, file.Name)
	if err != nil {
		return err
	}
	source := bytes.NewReader(content)
	paced := struct {
		io.Reader
		io.Seeker
	}{&pacedReader{Reader: source, pacer: pacer{ctx: ctx, wait: w.cfg.Node.PaceOut}}, source}
	return b.Put(ctx, file.Name, bucket.Content{ReadSeeker: paced, Unpaced: source, Size: file.Size, SHA256: file.SHA256})
}

// An exporter fills one part from the node's own replicas.
type exporter struct {
	Config
	out          *archive.PartWriter
	survey       *Survey // Nil for one instant.
	pacer        pacer
	began, dated clock.Time
}

// done reports whether the part should end.
func (e *exporter) done() bool { return e.out.Full() || clock.Now().Sub(e.began) > partTime }

// export adds as much of span to the part as it can, and returns what is left, if anything.
func (e *exporter) export(ctx context.Context, span archive.Span) (rest *Rest, err error) {
	for next := span.Start; rest == nil; {
		if e.done() {
			rest = &Rest{Start: next, Leader: e.Self}
			break
		}
		page, readBy, err := e.scanDated(ctx, archive.Span{Start: next, End: span.End})
		if err != nil {
			return nil, err
		}
		if page.Code != wire.OK {
			rest = e.refused(next, page)
			break
		}
		if err := e.add(page, readBy); err != nil {
			return nil, err
		}
		if len(page.Resume) == 0 {
			e.out.Cover(span)
			return nil, nil
		}
		next = api.Key(page.Resume)
	}
	if rest.Start != span.Start {
		e.out.Cover(archive.Span{Start: span.Start, End: rest.Start})
	}
	return rest, nil
}

// A page's times to live are from some moment of its scan, so its keys may be late by as long as that took.
// One that took over slowScan is made again, but not for ever: a slow node must still get on.
const (
	slowScan  = 500 * time.Millisecond
	mostScans = 3
)

// scanDated is scan, with a time by which the page had been read.
func (e *exporter) scanDated(ctx context.Context, span archive.Span) (page wire.Response, readBy clock.Time, err error) {
	for range mostScans {
		asked := clock.Now()
		page, err = e.scan(ctx, span)
		readBy = clock.Now()
		if err != nil || page.Code != wire.OK || readBy.Sub(asked) <= slowScan || !expires(page) {
			break
		}
	}
	return page, readBy, err
}

// expires reports whether any pair of a page has a time to live.
func expires(page wire.Response) bool {
	millisLeft := codec.NewReader(page.Value)
	for range page.Pairs {
		if millisLeft.Int() != 0 {
			return true
		}
	}
	return false
}

// scan returns the first page of span, or a refusal that has the best route that the node knows.
func (e *exporter) scan(ctx context.Context, span archive.Span) (wire.Response, error) {
	key := []byte(span.Start)
	route, known := e.Node.Locate(key)
	if !known {
		return wire.Response{Code: wire.WrongRange}, nil
	}
	req := wire.Request{Op: wire.Scan, Range: route.Desc.ID, Key: key, End: []byte(span.End), Options: wire.Options{Flags: wire.ReturnTTL}}
	page, err := e.Node.Read(ctx, &req)
	if page.Route == nil {
		page.Route = &route
	}
	return page, err
}

func (e *exporter) refused(start api.Key, refusal wire.Response) *Rest {
	rest := &Rest{Start: start, Refusal: fmt.Sprintf("%v does not know the range of %q", e.Self, start)}
	if route := refusal.Route; route != nil {
		rest.Leader = route.Leader
		rest.Refusal = fmt.Sprintf("no leader serves %v, which holds %q, as far as %v knows", route.Desc.ID, start, e.Self)
	}
	return rest
}

// add appends a page to the part, and waits for the pace. Even an empty page costs a chunk,
// which paces a cluster of many small ranges.
func (e *exporter) add(page wire.Response, readBy clock.Time) error {
	bytes, millisLeft := 0, codec.NewReader(page.Value)
	sinceDated := readBy.Sub(e.dated)
	for _, pair := range page.Pairs {
		record := archive.Record{Key: pair.Key, Value: pair.Value}
		if left := millisLeft.Int(); left != 0 {
			record.TTL = sinceDated + time.Duration(left)*time.Millisecond
		}
		e.out.Add(record)
		if e.survey != nil {
			e.survey.Add(record)
		}
		bytes += len(pair.Key) + len(pair.Value) + pairCost
	}
	if millisLeft.Close() != nil {
		panic("a scan has not given one time to live for each pair")
	}
	return e.pacer.pay(max(bytes, flow.ChunkBytes))
}

// pairCost is charged to the pace for each pair, besides its bytes. Stepping to the next key takes about
// as much CPU as copying this much, so without it a range of counters would be read flat out.
const pairCost = 128
