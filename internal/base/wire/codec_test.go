package wire

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
)

var (
	testDesc  = ranges.InitialDescriptor(9, 4, 5, 6)
	testRoute = ranges.Route{Desc: testDesc, Leader: 5, Term: 3}
	testID    = WriteID{Session: 1 << 60, Seq: 2}

	requests = []Request{
		{Op: Get, Range: 9, Key: []byte("k"), Forward: true},
		{Op: Scan, Range: 9, Key: []byte("a"), End: []byte("z"), Limit: 10},
		{Op: Put, Range: 9, Key: []byte("k"), Value: []byte("v"), ID: testID, Unanswered: 1, Since: -5, Deadline: 77},
		{Op: Delete, Range: 9, ID: testID},
		{Op: DeleteIfPresent, Range: 9, Key: []byte("k"), ID: testID},
		{Op: PutIfAbsent, Range: 9, Value: []byte("v"), ID: testID},
		{Op: PutIfPresent, Range: 9, Value: []byte("v"), ID: testID},
		{Op: CompareAndSet, Range: 9, Key: []byte("k"), Value: []byte("v"), Expected: []byte("e"), ID: testID},
		{Op: Increment, Range: 9, Key: []byte("k"), Delta: -3, ID: testID},
		{Op: Get, Range: 9, Key: []byte("k"), Options: Options{Flags: ReturnTTL}},
		{Op: Put, Range: 9, Value: []byte("v"), Options: Options{TTL: MaxTTL, Flags: ReturnOld}, ID: testID},
		{Op: Scan, Range: 9, Options: Options{Flags: KeysOnly}},
		{Op: CompareAndDelete, Range: 9, Expected: []byte("e"), ID: testID},
		{Op: Append, Range: 9, Value: []byte("v"), ID: testID},
		{Op: Expire, Range: 9, Options: Options{TTL: -1, Flags: IfSooner}, ID: testID},
		{Op: DeleteIfPresent, Range: 9, Options: Options{Flags: ReturnOld, Room: MaxValueBytes}, ID: testID},
		{Op: DeleteIfPresent, Range: 9, Options: Options{Flags: ReturnOld, Room: 1, Seen: DigestOf(nil)}, ID: testID},
		{Op: Put, Range: 9, Value: []byte("v"), ID: testID, Stamp: time.Millisecond},
		{Op: Expire, Range: 9, Options: Options{TTL: -1}, ID: testID, Stamp: MaxStamp},
		AskClock(9, []byte("k")),
	}
	responses = []Response{
		{},
		{Value: []byte("v"), Number: -1},
		{Pairs: []Pair{{Key: []byte("a"), Value: []byte("1")}, {Key: []byte("b")}}},
		{Resume: []byte("m")},
		{Number: 1, Clock: time.Hour},
		{Code: codeLimit - 1},
		{Code: Unknown, Detail: "why", Route: &testRoute},
	}
	offers   = []Offer{{Desc: testDesc, From: testDesc.Replicas[0], To: testDesc.Replicas[2], Applied: 8, AppliedTerm: 3, Bytes: 99, Priority: ranges.Repair}}
	locates  = []Locate{{System: true, Key: []byte("k"), Limit: 5, Fresh: true}}
	locateds = []Located{{}, {Routes: []ranges.Route{testRoute}, Nodes: []Address{{Node: 4, Addr: "h:1"}}}}
	hellos   = []Hello{
		filled[Hello](), edited(func(h *Hello) { h.Jammed = false }), edited(func(h *Hello) { h.Awaits, h.Offers, h.Jammed = 0, 0, false }),
	}
	welcomes = []Welcome{
		filled[Welcome](), edited(func(w *Welcome) { w.Jammed = false }), edited(func(w *Welcome) { w.Asks, w.Jammed = false, false }),
		edited(func(w *Welcome) { w.HasRoom, w.Jammed = false, false }), edited(func(w *Welcome) { w.Asks, w.HasRoom, w.Jammed = false, false, false }),
	}
)

// filled sets every scalar field, so that one which is added to a type but not to
// its encoding fails the round trip.
func filled[T any]() (v T) {
	fill(reflect.ValueOf(&v).Elem())
	return v
}

// edited is filled, and then changed.
func edited[T any](change func(*T)) T {
	v := filled[T]()
	change(&v)
	return v
}

func fill(fields reflect.Value) {
	for i := range fields.NumField() {
		switch f := fields.Field(i); {
		case f.CanUint():
			f.SetUint(uint64(i + 1))
		case f.CanInt():
			f.SetInt(int64(i + 1))
		case f.Kind() == reflect.Bool:
			f.SetBool(true)
		case f.Kind() == reflect.String:
			f.SetString("text")
		case f.Kind() == reflect.Struct:
			fill(f)
		}
	}
}

func messages() []Message {
	forward, answer := filled[Forward](), filled[Forward]()
	forward.Request, answer.Response = &requests[7], &responses[2]
	answer.Sent = 0 // Only a request has it.
	return []Message{
		{Kind: KindNotLeading, Range: 9, From: 1, To: 2, Extra: filled[Extra]()},
		{Kind: KindAbsent, Range: 9, From: 1, To: 2},
		{Kind: KindRemoved, Range: 9, From: 1, To: 2, Desc: testDesc},
		{Kind: KindAskLog, Range: 9, From: 1, To: 2},
		{Kind: KindLogEnd, Range: 9, From: 1, To: 2, Extra: filled[Extra]()},
		{Kind: KindLogEnd, Range: 9, From: 1, To: 2, Desc: testDesc},
		{Kind: KindAskSum, Range: 9, From: 1, To: 2, Sum: &Sum{Term: 3, After: 4, Through: 5}},
		{Kind: KindLull, Range: 9, From: 1, To: 2, Lull: new(filled[Lull]())},
		{Kind: KindSkip, Range: 9, From: 1, To: 2, Extra: filled[Extra](), Desc: testDesc, Sum: new(filled[Sum]())},
		{Kind: KindSkip, Range: 9, From: 1, To: 2, Extra: filled[Extra](), Desc: testDesc, Sum: new(filled[Sum]()), CopyBytes: 1 << 30},
		{Kind: KindAskAge, Range: 9, From: 1, To: 2},
		{Kind: KindAge, Range: 9, From: 1, To: 2, Age: new(filled[Age]())},
		{Kind: KindSum, Range: 9, From: 1, To: 2, Sum: new(filled[Sum]())},
		{Kind: KindAskEntry, Range: 9, From: 1, To: 2, Extra: filled[Extra]()},
		{Kind: KindHeartbeat, Heartbeat: new(filled[Heartbeat]())},
		{Kind: KindConfirm, Confirm: new(filled[Confirm]())},
		{Kind: KindProbe, Probe: new(filled[Probe]())},
		{Kind: KindForward, Forward: &forward},
		{Kind: KindAnswer, Forward: &answer},
	}
}

func appendMessage(entries int) Message {
	m := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: new(uint64(5)), LogTerm: new(uint64(4)),
		Index: new(uint64(100)), Commit: new(uint64(99)), Reject: new(true), RejectHint: new(uint64(7)),
	}
	for i := range uint64(entries) {
		m.Entries = append(m.Entries, &raftpb.Entry{
			Index: new(101 + i), Term: new(uint64(5)), Type: raftpb.EntryType(i % 3).Enum(), Data: bytes.Repeat([]byte{1}, 1024),
		})
	}
	return Message{Kind: KindRaft, Range: 9, From: 1, To: 2, Raft: m, Extra: filled[Extra]()}
}

func decode[T any](b []byte, read func(*codec.Reader) T) (T, error) {
	r := codec.NewReader(b)
	v := read(r)
	return v, r.Close()
}

// fuzz checks that the samples survive a round trip and that no prefix of one is
// accepted, unless it is another, or an earlier version's handshake. Then it checks that whatever is accepted encodes to something stable.
func fuzz[T any](f *testing.F, samples []T, encode func(*T, []byte) []byte, read func(*codec.Reader) T) {
	for _, want := range samples {
		b := encode(&want, nil)
		if got, err := decode(b, read); err != nil || !reflect.DeepEqual(got, want) {
			f.Fatalf("got %+v, %v; want %+v", got, err, want)
		}
		for n := range b {
			if slices.Contains(earlierEnds(want), len(b)-n) {
				continue
			}
			sample := slices.ContainsFunc(samples, func(s T) bool { return bytes.Equal(encode(&s, nil), b[:n]) })
			if _, err := decode(b[:n], read); err == nil && !sample {
				f.Fatalf("%d of the %d bytes of %+v were accepted", n, len(b), want)
			}
		}
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		first, err := decode(b, read)
		if err != nil {
			return
		}
		if m, ok := any(first).(Message); ok && m.Kind == KindForward && m.Forward.Request.Newer {
			return // Nothing is known of such a request, so a node refuses it and never encodes it.
		}
		b = encode(&first, nil)
		if second, err := decode(b, read); err != nil || !bytes.Equal(b, encode(&second, nil)) {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	})
}

// earlierEnds returns by how many bytes the handshakes of earlier versions can be shorter than sample.
func earlierEnds(sample any) []int {
	switch s := sample.(type) {
	case Hello:
		return []int{1, 2, 2 + len(codec.AppendUint(codec.AppendUint(nil, s.Awaits), s.Offers))}
	case Welcome:
		if s.Asks {
			return []int{1, 2, 3, 4}
		}
		return []int{1, 2, 4}
	}
	return nil
}

func FuzzRequest(f *testing.F)  { fuzz(f, requests, (*Request).Append, ReadRequest) }
func FuzzResponse(f *testing.F) { fuzz(f, responses, (*Response).Append, ReadResponse) }
func FuzzOffer(f *testing.F)    { fuzz(f, offers, (*Offer).Append, ReadOffer) }
func FuzzLocate(f *testing.F)   { fuzz(f, locates, (*Locate).Append, ReadLocate) }
func FuzzLocated(f *testing.F)  { fuzz(f, locateds, (*Located).Append, ReadLocated) }
func FuzzHello(f *testing.F)    { fuzz(f, hellos, (*Hello).Append, ReadHello) }
func FuzzWelcome(f *testing.F)  { fuzz(f, welcomes, (*Welcome).Append, ReadWelcome) }

func FuzzLeads(f *testing.F) {
	leads := []Leads{{{Range: 2, Term: 1, Clock: time.Hour}, {Range: 9, Term: 7, Clock: time.Millisecond}, {Range: 10, Term: 1, Clock: MaxStamp}}}
	if got, err := decode(leads[0].Append(nil), ReadLeads); err != nil || !slices.Equal(got, leads[0]) {
		f.Fatalf("got %v, %v", got, err)
	}
	fuzz(f, leads, (*Leads).Append, ReadLeads)
}

func FuzzSupports(f *testing.F) {
	fuzz(f, []Supports{nil, {{2, 7}, {300, 1 << 40}}}, (*Supports).Append, func(r *codec.Reader) Supports { return ReadSupports(r, nil) })
}

func FuzzBasis(f *testing.F) {
	bases := []Basis{{}, {Need: 1, Len: 2, Followers: [...]Support{{2, 7}, {300, 1 << 40}, ranges.MaxCopies - 2: {}}}}
	fuzz(f, bases, (*Basis).Append, func(r *codec.Reader) (b Basis) {
		b.Read(r)
		return b
	})
}

func FuzzMessage(f *testing.F) {
	f.Add(new(appendMessage(0)).Append(nil))
	f.Add(new(appendMessage(2)).Append(nil))
	f.Add([]byte("\x06000\x15\x00\x00000000000000000000000")) // Forwards a request of a later version.
	fuzz(f, messages(), (*Message).Append, ReadMessage)
}

func TestMessagesDoNotAliasTheirInput(t *testing.T) {
	vote := appendMessage(0)
	vote.Raft.Type, vote.Raft.Context = raftpb.MsgVote.Enum(), []byte("CampaignTransfer")
	for _, want := range append(messages(), appendMessage(1), appendMessage(3), vote) {
		b := want.Append(nil)
		got, err := decode(b, ReadMessage)
		clear(b)
		if err != nil || !proto.Equal(got.Raft, want.Raft) {
			t.Fatalf("got %v, %v; want %v", got.Raft, err, want.Raft)
		}
		got.Raft, got.read, want.Raft = nil, nil, nil
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	}
}

func TestMessagesThatNoPeerSendsAreRefused(t *testing.T) {
	for name, spoil := range map[string]func(*Message){
		"no range":         func(m *Message) { m.Range = 0 },
		"no sender":        func(m *Message) { m.From = 0 },
		"no addressee":     func(m *Message) { m.To = 0 },
		"no term":          func(m *Message) { m.Raft.Term, m.Raft.Entries = nil, nil },
		"proposal":         func(m *Message) { m.Raft.Type, m.Raft.Entries = raftpb.MsgProp.Enum(), nil },
		"snapshot":         func(m *Message) { m.Raft.Type, m.Raft.Entries = raftpb.MsgSnap.Enum(), nil },
		"local":            func(m *Message) { m.Raft.Type, m.Raft.Entries = raftpb.MsgHup.Enum(), nil },
		"vote and entries": func(m *Message) { m.Raft.Type = raftpb.MsgVote.Enum() },
		"gap before":       func(m *Message) { m.Raft.Entries = m.Raft.Entries[1:] },
		"gap within":       func(m *Message) { *m.Raft.Entries[1].Index++ },
		"future entry":     func(m *Message) { *m.Raft.Entries[1].Term++ },
		"falling terms":    func(m *Message) { *m.Raft.Entries[1].Term-- },
		"another's proof":  func(m *Message) { m.Kind, m.Desc = KindRemoved, ranges.InitialDescriptor(10, 1) },
	} {
		m := appendMessage(2)
		spoil(&m)
		if _, err := decode(m.Append(nil), ReadMessage); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestValidate(t *testing.T) {
	key, value := make([]byte, MaxKeyBytes+1), make([]byte, MaxValueBytes+1)
	for _, q := range append(requests, Request{Op: Scan, Range: 9, Key: key}, Request{Op: Put, Range: 9, Key: key[1:], Value: value[1:], ID: testID}) {
		if err := q.Validate(); err != nil {
			t.Errorf("op %d: %v", q.Op, err)
		}
	}
	for i, q := range []Request{
		{Range: 9},
		{Op: opLimit, Range: 9, ID: testID},
		{Op: Get, Range: 9, Options: Options{TTL: 1}},
		{Op: Put, Range: 9, Options: Options{Room: 1}, ID: testID},
		{Op: Put, Range: 9, Options: Options{Flags: ReturnOld, Room: MaxValueBytes + 1}, ID: testID},
		{Op: Put, Range: 9, Options: Options{Flags: ReturnOld, Room: MaxValueBytes}, ID: WriteID{Session: 1, Seq: 2}, Unanswered: 1},
		{Op: Increment, Range: 9, Options: Options{Flags: ReturnOld}, ID: testID},
		{Op: Put, Range: 9, Options: Options{TTL: 1, Flags: KeepTTL}, ID: testID},
		{Op: Put, Range: 9, Options: Options{TTL: MaxTTL + 1}, ID: testID},
		{Op: Get},
		{Op: Get, Range: 9, Key: key},
		{Op: Scan, Range: 9, End: append(key, 0)},
		{Op: Put, Range: 9, Value: value, ID: testID},
		{Op: CompareAndSet, Range: 9, Expected: value, ID: testID},
		{Op: Put, Range: 9, ID: WriteID{Session: 1}},
		{Op: Put, Range: 9, ID: WriteID{Seq: 1}},
		{Op: Put, Range: 9, ID: testID, Unanswered: 2},
		{Op: Put, Range: 9, ID: WriteID{Session: 1, Seq: 1000}, Unanswered: MaxChain},
	} {
		if q.Validate() == nil {
			t.Errorf("request %d was accepted", i)
		}
	}
}

func TestDecodingAnAppendAllocatesThreeTimes(t *testing.T) {
	b := new(appendMessage(1)).Append(nil)
	if n := testing.AllocsPerRun(100, func() { ReadMessage(codec.NewReader(b)) }); n > 3 {
		t.Fatalf("%v allocations; want one each for the message, the entry and its data", n)
	}
}

func BenchmarkAppendRoundTrip(b *testing.B) {
	m := appendMessage(1)
	var buf []byte
	b.Run("wire", func(b *testing.B) {
		for b.Loop() {
			buf = m.Append(buf[:0])
			ReadMessage(codec.NewReader(buf))
		}
	})
	b.Run("protobuf", func(b *testing.B) {
		for b.Loop() {
			buf, _ = proto.MarshalOptions{}.MarshalAppend(buf[:0], m.Raft)
			_ = proto.Unmarshal(buf, new(raftpb.Message))
		}
	})
}
