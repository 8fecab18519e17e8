package reclaim

import (
	"testing"
	"time"
)

const gb = 1 << 30

func table(first, last string, bytes int64) Table {
	return Table{First: []byte(first), Last: []byte(last), FileBytes: bytes / 32, Bytes: bytes}
}

// dropping returns a table of tombstones over bytes of separated values.
func dropping(first, last string, bytes int64) Table {
	return Table{First: []byte(first), Last: []byte(last), DroppedFileBytes: bytes / 32}
}

var (
	bottom = []Table{table("a", "f", 16*gb), table("g", "m", 16*gb)}
	roomy  = Conditions{MemtableBytes: 128 << 20, DiskBytes: 40 * gb, RoomBytes: 100 * gb}
)

func TestWhatIsPushed(t *testing.T) {
	leaving, full := roomy, roomy
	leaving.Leaving = true
	full.Leaving, full.RoomBytes = true, -1
	for _, c := range []struct {
		name       string
		upper      []Table
		conditions Conditions
		want       string
	}{
		{"few overwrites", []Table{table("b", "c", 3*gb)}, roomy, ""},
		{"many overwrites", []Table{table("b", "c", 2*gb), table("h", "i", 3*gb)}, roomy, "h"},
		{"less lies beneath", []Table{table("b", "h", 3*gb), table("i", "j", 2*gb)}, roomy, "i"},
		{"deleted keys", []Table{{First: []byte("b"), Last: []byte("c"), DeletedBytes: 5 * gb}}, roomy, "b"},
		{"a small drop", []Table{dropping("b", "c", gb)}, roomy, ""},
		{"large drops", []Table{table("b", "c", gb), dropping("h", "i", 2*gb)}, roomy, "h"},
		{"more are leaving", []Table{dropping("h", "i", 12*gb)}, leaving, ""},
		{"most have left", []Table{dropping("b", "c", 8*gb), dropping("h", "i", 12*gb)}, leaving, "h"},
		{"leaving a full disk", []Table{dropping("h", "i", 2*gb)}, full, "h"},
	} {
		got := ""
		if push, _ := Take(c.upper, bottom).Next(c.conditions); push != nil {
			got = string(push.First)
		}
		if got != c.want {
			t.Errorf("%s: pushed %q, want %q", c.name, got, c.want)
		}
	}
}

func TestItIsFirmerWithMoreWasteOrLessRoom(t *testing.T) {
	rest := func(dropped int64, c Conditions) float64 {
		_, rest := Take([]Table{dropping("b", "i", dropped)}, bottom).Next(c)
		return rest
	}
	tight, full := roomy, roomy
	tight.RoomBytes, full.RoomBytes = 5*gb, -gb
	if little, much := rest(2*gb, roomy), rest(20*gb, roomy); little <= much {
		t.Errorf("rests %v with little waste, and %v with much", little, much)
	}
	if a, b, c := rest(2*gb, roomy), rest(2*gb, tight), rest(2*gb, full); a <= b || b <= c || c != 0 {
		t.Errorf("rests %v, %v and %v as the disk fills", a, b, c)
	}
	if a, b, c := roomy.DeadShare(), tight.DeadShare(), full.DeadShare(); a <= b || b <= c || c <= 0 {
		t.Errorf("bears %v, %v and %v as the disk fills", a, b, c)
	}
}

func TestRewritesAreOverdueOnlyWellPastTheirTarget(t *testing.T) {
	if near, far := roomy.Overdue(22, 100), roomy.Overdue(40, 100); near != 0 || far != 15 {
		t.Errorf("%d and %d bytes are overdue", near, far)
	}
	if roomy.RewritesDue(18, 100) || !roomy.RewritesDue(22, 100) {
		t.Error("they are not due just past it")
	}
}

func TestRewritesWaitForReplicasToLeaveWhileThereIsRoom(t *testing.T) {
	leaving := roomy
	leaving.Leaving = true
	if leaving.RewritesDue(35, 100) || leaving.Overdue(35, 100) > 0 || !leaving.RewritesDue(50, 100) {
		t.Errorf("bears %v", leaving.DeadShare())
	}
	leaving.RoomBytes = 0
	if !leaving.RewritesDue(15, 100) {
		t.Errorf("bears %v on a disk that is nearly full", leaving.DeadShare())
	}
}

func TestABusyNodeRewritesLessAndCatchesUpGradually(t *testing.T) {
	var remains Remains
	c := roomy
	c.Busy = true
	if c.RewritesDue(35, 100) || !c.RewritesDue(50, 100) {
		t.Errorf("bears %v", c.DeadShare())
	}
	remains.Step(c, 4*gb, 10*gb, time.Second, false)
	c.Busy = false
	c.Left = remains.Step(c, 4*gb, 10*gb, time.Second, false)
	if c.RewritesDue(39, 100) || !c.RewritesDue(40, 100) {
		t.Errorf("bears %v a second later", c.DeadShare())
	}
	c.Busy, c.RoomBytes = true, 0
	if c.DeadShare() != deadShareWhenNearlyFull {
		t.Errorf("bears %v on a disk that is nearly full", c.DeadShare())
	}
}

func TestWhatReplicasLeaveBehindGoesGraduallyUnderLoad(t *testing.T) {
	var remains Remains
	c, dead, values := roomy, int64(8*gb), int64(15*gb)
	second := func(quiet bool) (freed int64) {
		c.Left = remains.Step(c, dead, values, time.Second, quiet)
		for c.RewritesDue(dead-freed, values-freed) {
			freed += 1 << 20
		}
		dead, values = dead-freed, values-freed
		return freed
	}
	c.Leaving = true
	second(false)
	c.Leaving = false
	busy, full := remains, c
	full.RoomBytes = 0
	if busy.Step(c, dead, values, time.Second, true) != 0 || full.DeadShare() != deadShareWhenNearlyFull {
		t.Error("a quiet store waits, or one that is nearly full")
	}
	var freed int64
	for seconds := range int64(12 * 60) {
		freed += second(false)
		if freed > (seconds+2)*leftBytesPerS*5/4 { // The usual fifth of the files goes with them.
			t.Fatalf("%d MiB are freed in %d s", freed>>20, seconds+1)
		}
	}
	if float64(dead) > deadShareWithRoom*float64(values) {
		t.Errorf("%d of %d bytes are still dead", dead, values)
	}
}
