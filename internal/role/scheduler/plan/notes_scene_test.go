package plan

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/receipt"
)

var encoderLengths = []int{512, 384, 256, 192, 128, 64, 32, 16}

// A notesScene is the scene notes of bench: an encoder of MiniLM's shape beside in-line calls. Its costs are some times those on a Zen 5.
type notesScene struct {
	*inLineSim
	encoder              *simModel
	liveBusy, filesTaken int
}

func newNotesScene(t *testing.T, seed uint64, slower float64) *notesScene {
	s := &notesScene{inLineSim: newQuickSim(t, seed)}
	for _, length := range encoderLengths {
		var classes [][]*shape.Class
		for _, n := range []int{2, 4, 8} {
			row := slower * float64(length) * (0.003 + 0.000008*float64(length))
			c := costs{slice: slower * 0.9 * (0.05 + 0.9/float64(n)), sliceRow: 0.85 * row / float64(n), endsRow: 0.01 * row, runRow: 0.14 * row}
			sizes := slices.DeleteFunc([]int{1, 2, 4, 8, 16, 32, 64, 128}, func(rows int) bool { return rows*length > 1024*n })
			classes = append(classes, flat(n, c, func(int) int { return 4 + n }, sizes...))
			classes[len(classes)-1][0].Cut.Number = receipt.CutOf(n, length)
		}
		m := newSimModel(20, classes...)
		if s.encoder == nil {
			s.encoder = m
			s.startPublishing(m)
			continue
		}
		m.longest, m.digest = s.encoder, service.QueueOf(s.encoder.digest, length)
		s.encoder.shorter, s.models = append(s.encoder.shorter, m), append(s.models, m)
		m.describe(s.sim)
	}
	for !s.encoder.published {
		s.advance()
	}
	s.idle(2 * time.Second)
	s.reset()
	return s
}

// class is the least class of length that holds a note.
func (s *notesScene) class(tokens int) *simModel {
	for _, m := range slices.Backward(s.encoder.shorter) {
		if encoderLengths[1+slices.Index(s.encoder.shorter, m)] >= tokens {
			return m
		}
	}
	return s.encoder
}

func (s *notesScene) offer(live, inFiles float64) func() {
	note := func() *simModel { return s.class(int(16 * math.Pow(32, s.rand.Float64()))) }
	return func() {
		for range s.arrivals(live) {
			if s.submitAs(s.sameTenants(), note(), service.Live, 10*time.Second) == nil {
				s.liveBusy++
			}
		}
		for range s.arrivals(inFiles / 50) {
			if s.submitJob(s.sameTenants(), s.class(143), service.Standard, 50, deadline) != nil {
				s.filesTaken++
			}
		}
	}
}

// The flood begins ten seconds after the live work, whose average has then hardly risen. Together the live notes and the
// in-line calls take up to two thirds of the provers' time. The notes may miss their 10 s by a standard task that is under way,
// but not by the flood's backlog, which takes 30 s.
func TestLiveNotesGoBeforeAFloodOfFiles(t *testing.T) {
	t.Parallel()
	for _, slower := range []float64{1, 2} {
		t.Run(fmt.Sprint(slower), func(t *testing.T) {
			t.Parallel()
			everySeed(t, func(t *testing.T, seed uint64) { floodOfFiles(t, seed, slower) })
		})
	}
}

func floodOfFiles(t *testing.T, seed uint64, slower float64) {
	s := newNotesScene(t, seed, slower)
	s.serve(10*time.Second, s.offer(2.5, 0))
	s.serve(90*time.Second, s.offer(2.5, 40))
	s.mustKeep(1)
	live := s.waits(func(k kind) bool { return k.model >= inLineModels && k.class == service.Live })
	if t.Log(live, s.waitsOf(service.Standard)); s.liveBusy > 0 || live.p99 > 12.5 || s.filesTaken < 10 {
		t.Errorf("%d live notes were refused, and %d files were taken: %v", s.liveBusy, s.filesTaken, live)
	}
}
