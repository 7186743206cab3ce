package plan

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/receipt"
)

// A note's token costs tokenSeconds, and a batch of notes has a fixed cost of about three core-seconds.
const tokenSeconds = 0.007

var (
	noteLengths = []int{512, 256, 128, 64, 32, 16}
	forNotes    = Config{Deadline: deadline, Target: 10 * time.Second}
)

// notes is a cluster with one version, whose classes of length are its first models.
type notes struct {
	*sim
	tokens int // that have been sent
}

func newNotes(t *testing.T, provers int, lengths ...int) *notes {
	s := newCluster(t, 1, forNotes, separate(provers, 4))
	for _, length := range lengths {
		row := tokenSeconds * float64(length)
		m := newSimModel(1, flat(8, costs{slice: 0.25, sliceRow: row / 9, runRow: row / 9}, func(int) int { return 8 }, 1, 2, 4, 8, 16, 32))
		m.Resident, m.Classes[0].Cut.Number = 1<<30, receipt.CutOf(8, length)
		if len(s.models) == 0 {
			s.startPublishing(m)
			continue
		}
		m.longest, m.digest = s.models[0], service.QueueOf(s.models[0].digest, length)
		m.longest.shorter, s.models = append(m.longest.shorter, m), append(s.models, m)
		m.describe(s)
	}
	for end := s.now.Add(time.Minute); !s.models[0].published && s.now.Before(end); {
		s.advance()
	}
	s.idle(2 * time.Second)
	if !s.models[0].published || slices.ContainsFunc(s.models[1:], func(m *simModel) bool { return m.published }) {
		t.Fatal("the longest class of length, and no other, should have passed a trial")
	}
	s.reset()
	return &notes{sim: s}
}

// send offers live notes of 16 to 512 tokens, as many in each octave.
func (s *notes) send(rate float64, d time.Duration) {
	for end := s.now.Add(d); s.now.Before(end); s.advance() {
		for range s.arrivals(rate) {
			tokens, class := int(16*math.Pow(32, s.rand.Float64())), 0
			for class < len(s.models[0].shorter) && tokens <= noteLengths[class+1] {
				class++
			}
			s.tokens += tokens
			s.submit(s.rand.IntN(5), s.models[class])
		}
	}
}

func (s *notes) expectAllOnTarget() {
	s.Helper()
	s.expectOnTime()
	if slices.Max(s.refused[:]) > 0 || s.quantile(0.99) > s.config.Target.Seconds() {
		s.Errorf("notes were refused or missed their target: %v", s.whyRefused[:5])
	}
}

func TestABatchPaysForItsLength(t *testing.T) {
	t.Parallel()
	for rate, share := range map[float64]float64{0.3: 0.9, 2.5: 0.9, 15: 0.5} {
		var costs [2]float64
		for i, lengths := range [][]int{noteLengths, noteLengths[:1]} {
			s := newNotes(t, 8+3*int(rate), lengths...)
			s.send(rate, 5*time.Minute)
			s.expectAllOnTarget()
			costs[i] = s.coreSeconds / (tokenSeconds * float64(s.tokens))
		}
		if t.Logf("%v notes a second cost %.2f times their tokens, and %.2f in one class", rate, costs[0], costs[1]); costs[0] > share*costs[1] {
			t.Error("classes of length saved too little")
		}
	}
}

func TestMergedBatchesOutlastTheirScheduler(t *testing.T) {
	t.Parallel()
	s := newNotes(t, 12, noteLengths...)
	var merged int
	for range 20 {
		s.send(2.5, 13*time.Second)
		recorded := len(s.recorded)
		for _, b := range s.recorded {
			for _, key := range b.Members {
				if s.open[key].Model != s.models[0].lengthOf(b).digest {
					merged++
				}
			}
		}
		if s.elect(); len(s.recorded) != recorded {
			t.Fatalf("%d of %d batches were recovered", len(s.recorded), recorded)
		}
	}
	if s.expectOnTime(); merged == 0 {
		t.Error("no batch had a shorter request")
	}
}

// Requests move between the queues while tenants flood, provers fail and schedulers change.
func TestEveryNoteHasAResultThroughFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := newNotes(t, 10, noteLengths...)
		s.rand = rand.New(rand.NewPCG(seed, 5))
		with(faults{stall: 0.01, lie: 0.02}, s.provers[:2])
		for range 12 {
			m, prover := s.models[s.rand.IntN(len(s.models))], s.provers[2+s.rand.IntN(2)]
			switch s.rand.IntN(7) {
			case 0:
				s.submitJob(5, m, service.Standard, 1+s.rand.IntN(40), deadline)
			case 1:
				s.submitJob(6, m, service.Bulk, 1+s.rand.IntN(200), night)
			case 2:
				for range 100 {
					s.submit(7, m)
				}
			case 3:
				s.submitAs(8, m, service.Live, time.Second)
				s.submitAs(8, m, service.Standard, deadline)
			case 4:
				s.kill(prover)
			case 5:
				s.join(prover)
			case 6:
				s.failOver(0)
			}
			s.send(2.5, time.Duration(s.rand.IntN(10_000))*time.Millisecond)
		}
		for end := s.now.Add(time.Hour); s.now.Before(end) && slices.ContainsFunc(s.jobs, func(j *simJob) bool { return j.decided < j.lines }); {
			s.idle(time.Second)
		}
		if s.drain(); s.failed > 0 || len(s.open) > 0 || s.planner.Snapshot().Open > 0 {
			t.Errorf("seed %d leaves %d open: %v", seed, len(s.open), s)
		}
	}
}

// A prover has the memory for the weights only once.
func TestClassesOfLengthShareTheirPlace(t *testing.T) {
	t.Parallel()
	s := newNotes(t, 1, noteLengths...)
	s.send(0.2, 5*time.Minute)
	if s.expectOnTime(); len(s.provers[0].loaded) != 1 || len(s.latencies) < 40 {
		t.Errorf("the prover has loaded %d versions", len(s.provers[0].loaded))
	}
}

func TestARequestIsPricedByItsLength(t *testing.T) {
	t.Parallel()
	s := newNotes(t, 8, noteLengths...)
	s.send(1, 10*time.Second)
	terms := s.planner.Grant(2).Terms
	if long, short := terms[s.models[0].digest].Price, terms[s.models[4].digest].Price; short <= 0 || long < 4*short {
		t.Errorf("512 tokens have the price %v, and 32 have %v", long, short)
	}
}

func TestShortNotesWantFewerProvers(t *testing.T) {
	t.Parallel()
	wanted := func(class int) int {
		s := newNotes(t, 40, noteLengths...)
		rates := make([]float64, len(noteLengths))
		rates[class] = 15
		s.steadily(2*time.Minute, rates...)
		return s.planner.Snapshot().ProversWanted
	}
	if long, short := wanted(0), wanted(4); long < 3*short {
		t.Errorf("notes of 512 tokens want %d provers, and those of 32 want %d", long, short)
	}
}

// Counted one by one, the classes would be many quiet versions, and would all give way.
func TestNotesKeepTheirTargetBesideABusyVersion(t *testing.T) {
	t.Parallel()
	s := newNotes(t, 16, noteLengths...)
	busy := inCuts(2, 0.5, 0.0002, 2)
	s.mustPublish(busy)
	for range 3 * time.Minute / step {
		for range s.arrivals(300) {
			s.submit(6, busy)
		}
		s.send(5, step)
	}
	s.expectAllOnTarget()
}

// A receipt names its batch's class of length, so that must be the class of one of its own tenant's requests.
func TestNoTenantRidesInTheClassOfAnother(t *testing.T) {
	t.Parallel()
	s := newNotes(t, 12, noteLengths...)
	const curious = 7
	shortest, seen, rode := s.models[len(s.models)-1], 0, 0
	for range 2000 {
		for range s.arrivals(5) {
			s.submit(curious, shortest)
		}
		s.send(2.5, 100*time.Millisecond)
		for _, b := range s.recorded {
			for _, key := range b.Members {
				r, open := s.open[key]
				switch rides := open && r.Model != s.models[0].lengthOf(b).digest; {
				case key.Tenant != strconv.Itoa(curious):
					if rides {
						rode++
					}
				case rides:
					t.Fatal("a tenant whose notes are all short is in a longer batch")
				default:
					seen++
				}
			}
		}
	}
	if s.expectOnTime(); seen == 0 || rode == 0 {
		t.Errorf("we saw %d of the short notes in batches, and %d notes ride with their own tenant's", seen, rode)
	}
}
