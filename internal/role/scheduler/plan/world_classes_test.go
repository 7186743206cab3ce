package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// TestWorldsWithClasses gives each world classes, files, bulk work and zones, and models that cost what real ones do.
// The properties are those of TestWorlds, with these differences:
//
//   - Standard work may be refused beside a live flood, since live work is refused last. It may wait beside an idle prover.
//   - No bulk line fails, and all are done once the other work has ended.
func TestWorldsWithClasses(t *testing.T) {
	playEach(t, *worlds, playWithClasses)
}

// In this world the only prover stalls for a while, and has no room for all the versions.
func TestAVersionKeepsItsOnlyProverAfterAStall(t *testing.T) { playWithClasses(t, 152) }

func playWithClasses(t *testing.T, seed uint64) {
	t.Parallel()
	w := drawWorld(t, seed)
	w.drawClasses(rand.New(rand.NewPCG(seed, 3)))
	w.play()
	w.nightly = false
	w.offer(nil, 2*w.config.Deadline)
	if slices.ContainsFunc(w.jobs, func(j *simJob) bool { return j.ended.IsZero() }) || w.failed > 0 {
		t.Error("a job did not end, or lines failed:", w.sim)
	}
}

// A habit is how a tenant sends its work.
type habit struct {
	class   service.Class
	inFiles bool
	unsent  int // the lines of its next file
}

func (w *world) drawClasses(r *rand.Rand) {
	zones, hosts := pick(r, 0, 2, 3, 3), map[*simHost]int{}
	for _, p := range slices.Concat(w.provers, w.spares) {
		if _, ok := hosts[p.host]; !ok {
			hosts[p.host] = len(hosts)
		}
		if zones > 0 {
			p.zone = fmt.Sprint(hosts[p.host] % zones)
		}
	}
	for i, m := range w.catalog {
		if r.IntN(2) == 0 {
			m.Model = smallModel(0).Model
		} else if i == 0 && w.capacity() >= 4 {
			m.Model = sixtyMillion(0).Model
			m.Resident = 645 << 20
		}
	}
	for tenant := range w.uses {
		w.habits[tenant] = pick(r, habit{}, habit{}, habit{class: service.Standard}, habit{class: service.Standard, inFiles: true})
	}
	w.sealTime, w.sealers = time.Duration(between(r, 0.05, 0.3)*float64(time.Second)), make([]time.Time, 1+r.IntN(3))
	w.nightly = r.IntN(2) == 0
}

// send offers so many more of a tenant's requests. A file has a hundredth of a deadline's work.
func (w *world) send(tenant, requests int) {
	h, m := &w.habits[tenant], w.uses[tenant]
	if !h.inFiles {
		for range requests {
			if r := w.submitAs(tenant, m, h.class, w.config.Target); r != nil && h.class == service.Live {
				w.waiting[m] = append(w.waiting[m], r)
			}
		}
		return
	}
	if h.unsent += requests; requests > 0 && w.now.Sub(epoch)%time.Second < 4*step {
		w.sendFiles(tenant)
	}
}

// flushFiles ends a period's traffic. A tenant sends its files only when one more line comes, so most of a burst could
// otherwise wait for minutes, and then arrive all at once in a period that is meant to be calm. The lines that
// can't be offered now, since they make no whole file or their version is not loaded, are dropped.
func (w *world) flushFiles() {
	for tenant := range w.uses {
		if w.habits[tenant].unsent > 0 {
			w.sendFiles(tenant)
			w.habits[tenant].unsent = 0
		}
	}
}

// sendFiles offers as many whole files as a tenant's unsent lines make.
func (w *world) sendFiles(tenant int) {
	h, m := &w.habits[tenant], w.uses[tenant]
	request, _ := w.price(m)
	if lines := 1 + int(w.config.Deadline.Seconds()/100/request); h.unsent >= lines && w.mayAsk(m) {
		for ; h.unsent >= lines; h.unsent -= lines {
			if w.offered[tenant] += lines; w.submitJob(tenant, m, h.class, lines, w.config.Deadline) == nil {
				w.refuse(tenant, m, h.class, lines)
			}
		}
	}
}

// mayAsk stands for a gateway's wait, while a job's version is loaded or a scheduler is elected.
func (w *world) mayAsk(m *simModel) bool {
	if w.wanted[m.digest] = true; w.planner == nil || !w.planner.Warm() {
		return false
	}
	return w.planner.Grant(1).Terms[m.digest].Price > 0
}

// keepBulkWaiting sends another bulk job, of a tenth of a deadline's work, whenever fewer than two are open.
func (w *world) keepBulkWaiting() {
	w.bulk = slices.DeleteFunc(w.bulk, func(j *simJob) bool { return j == nil || !j.ended.IsZero() })
	tenant := w.rand.IntN(len(w.uses))
	if m := w.uses[tenant]; len(w.bulk) < 2 && m.published {
		request, _ := w.price(m)
		w.bulk = append(w.bulk, w.submitJob(tenant, m, service.Bulk, 1+int(w.config.Deadline.Seconds()/10/request), night))
	}
}
