package control

import (
	"log/slog"
	"testing"
)

func TestEveryCallSaysWhatARepeatDoes(t *testing.T) {
	served := NewAgent(Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}).rpc.SentBytes()
	for name := range served {
		if _, says := onRepeat[name]; !says {
			t.Errorf("the call %q can arrive twice: say in onRepeat what keeps that harmless", name)
		}
	}
	for name := range onRepeat {
		if _, exists := served[name]; !exists {
			t.Errorf("onRepeat has %q, which is not served", name)
		}
	}
}
