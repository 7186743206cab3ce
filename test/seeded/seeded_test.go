package seeded

import (
	"fmt"
	"strings"
	"testing"
)

type lastLine struct {
	testing.TB
	text string
}

func (l *lastLine) Logf(format string, args ...any) { l.text = fmt.Sprintf(format, args...) }

func TestTheLoggedSeedDrawsTheSameNumbers(t *testing.T) {
	log := &lastLine{TB: t}
	first := New(log, "numbers").Uint64()
	name, seed, _ := strings.Cut(strings.Fields(log.text)[0], "=")
	t.Setenv(name, seed)
	fresh++ // as in another process
	if New(t, "numbers").Uint64() != first {
		t.Errorf("%q is not true", log.text)
	}
}
