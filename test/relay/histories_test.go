package relay

// This file plays random histories of a relay: what befalls its topic, its group and its cluster. A plain model says how each claim must end.

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
	"github.com/sliceproof/sliceproof/test/seeded"
)

var historyCount = flag.Int("histories", 1, "how many histories to play, each with every kind of step in a random order")

// A history has one relay, which is started again whenever it exits, as a supervisor would.
type history struct {
	*shop
	t      *testing.T
	random *rand.Rand
	// running is nil while the relay is stopped. exited is closed once it has exited.
	running   *exec.Cmd
	exited    chan struct{}
	out, dead *reader

	// serial numbers the records. Each has its number in a header.
	serial int
	// results and letters have the records that must get exactly one result, or one dead letter. Those in either may get one result.
	results, letters, either []int
	// gaps has a part of the cause of each dead letter that must stand for deleted records.
	gaps []string
	// scored is the ID of a claim that the active version has scored.
	scored string
}

func TestHistories(t *testing.T) {
	t.Parallel()
	for i := range *historyCount {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			h := &history{shop: open(t, startBroker(t), "--stores 1", 50), t: t, random: seeded.New(t, fmt.Sprint("history ", i))}
			h.create(t, "claims", "claims-dead", "claims-out")
			h.out, h.dead = h.reader(t, "claims-out"), h.reader(t, "claims-dead")
			h.sendSome(&h.results)
			h.settle()
			steps := []struct {
				name string
				play func()
			}{
				{"the topic is made anew beside a batch", h.remakeBesideABatch}, {"the topic is made anew", h.remake}, {"the offsets expire", h.expireOffsets},
				{"claims expire unread", h.expireClaims}, {"a switch", h.switchVersion}, {"a restore", h.restore},
			}
			for _, at := range h.random.Perm(len(steps)) {
				t.Log(steps[at].name)
				steps[at].play()
				h.sendSome(&h.results)
				h.settle()
			}
			h.stop()
			h.check()
		})
	}
}

func (h *history) sendOne(id string, fate *[]int) *kgo.Record {
	h.serial++
	*fate = append(*fate, h.serial)
	return h.record("claims", id, len(id), kgo.RecordHeader{Key: "serial", Value: fmt.Append(nil, h.serial)})
}

// sendSome returns the ID of its last claim.
func (h *history) sendSome(fate *[]int) (id string) {
	var records []*kgo.Record
	for range 20 + h.random.IntN(20) {
		id = fmt.Sprint("claim.", h.serial)
		records = append(records, h.sendOne(id, fate))
	}
	h.produce(h.t, records...)
	return id
}

func (h *history) supervise() {
	if h.running != nil {
		select {
		case <-h.exited:
		default:
			return
		}
	}
	relay, exited := h.start(h.t, h.flags("claims"), "--to claims-out"), make(chan struct{})
	h.running, h.exited = relay, exited
	go func() { relay.Wait(); close(exited) }()
	h.t.Cleanup(func() { <-exited })
}

func (h *history) stop() {
	h.running.Process.Signal(syscall.SIGTERM)
	<-h.exited
	h.running = nil
}

// endings counts the results or the dead letters of each record.
func endings(r *reader) map[int]int {
	counts := map[int]int{}
	for _, record := range r.records {
		var serial int
		if _, err := fmt.Sscan(header(record, "serial"), &serial); err == nil {
			counts[serial]++
		}
	}
	return counts
}

// settle runs the relay until every record that must end has ended.
func (h *history) settle() {
	e2e.Eventually(h.t, func() bool {
		h.supervise()
		h.out.count(h.t)
		h.dead.count(h.t)
		results, letters := endings(h.out), endings(h.dead)
		return !slices.ContainsFunc(slices.Concat(h.results, h.letters), func(serial int) bool { return results[serial]+letters[serial] == 0 })
	})
	h.scored = string(h.out.records[len(h.out.records)-1].Key)
	h.check()
}

func (h *history) check() {
	h.out.count(h.t)
	h.dead.count(h.t)
	results, letters := endings(h.out), endings(h.dead)
	for serial := 1; serial <= h.serial; serial++ {
		isOne := func(of []int) int {
			return len(slices.DeleteFunc(slices.Clone(of), func(n int) bool { return n != serial }))
		}
		if least := isOne(h.results); results[serial] < least || results[serial] > least+isOne(h.either) || letters[serial] != isOne(h.letters) {
			h.t.Fatalf("record %d has %d results and %d dead letters", serial, results[serial], letters[serial])
		}
	}
	var gaps []string
	for _, letter := range h.dead.records {
		if header(letter, "serial") == "" {
			cause, _, _ := strings.Cut(header(letter, "sliceproof-error"), " before")
			gaps = append(gaps, header(letter, "sliceproof-source")+" "+cause)
		}
	}
	if slices.Sort(gaps); !slices.Equal(gaps, slices.Sorted(slices.Values(h.gaps))) {
		h.t.Fatalf("the gaps are %q, and the dead letters name %q", h.gaps, gaps)
	}
}

func (h *history) remake() {
	e2e.Check(h.t, e2e.Must(h.admin(h.t).DeleteTopics(h.t.Context(), "claims")).Error())
	e2e.Eventually(h.t, func() bool {
		_, err := h.admin(h.t).CreateTopic(h.t.Context(), 4, 1, nil, "claims")
		return err == nil
	})
}

// remakeBesideABatch has the relay wait for one batch with the next in its buffer, so that it sees nothing of the new topic before it commits.
func (h *history) remakeBesideABatch() {
	var thaws []func() error
	for _, prover := range h.Nodes(cluster.Prover) {
		thaws = append(thaws, e2e.Must(h.Freeze(prover.Name)))
	}
	for range 2 {
		h.sendSome(&h.either)
		time.Sleep(time.Second)
	}
	h.remake()
	for range 8 { // more than the old topic's offsets
		h.sendSome(&h.results)
	}
	for _, thaw := range thaws {
		e2e.Check(h.t, thaw())
	}
}

// expireOffsets does what the broker does to a group that has been idle for long.
func (h *history) expireOffsets() {
	h.stop()
	e2e.Eventually(h.t, func() bool {
		_, err := h.admin(h.t).DeleteGroup(h.t.Context(), "claims")
		return err == nil
	})
}

// expireClaims does what the topic's retention does beside a relay that is stopped.
func (h *history) expireClaims() {
	admin := h.admin(h.t)
	e2e.Check(h.t, e2e.Must(admin.CreatePartitions(h.t.Context(), 1, "claims")).Error()) // which has had no claim when the relay stops
	h.stop()
	var read kadm.OffsetResponses
	e2e.Eventually(h.t, func() bool {
		h.supervise()
		read = e2e.Must(admin.FetchOffsets(h.t.Context(), "claims"))
		return len(read["claims"]) == 5
	})
	h.stop()
	h.sendSome(new([]int))
	ends := e2e.Must(admin.ListEndOffsets(h.t.Context(), "claims"))
	e2e.Check(h.t, e2e.Must(admin.DeleteRecords(h.t.Context(), ends.Offsets())).Error())
	everywhere := h.client(h.t, kgo.RecordPartitioner(kgo.ManualPartitioner()))
	ends.Each(func(end kadm.ListedOffset) {
		if next, _ := read.Lookup("claims", end.Partition); next.At < end.Offset {
			h.gaps = append(h.gaps, fmt.Sprintf("claims/%d/%d the topic deleted the offsets %[2]d to %d", end.Partition, next.At, end.Offset-1))
		}
		record := h.sendOne(fmt.Sprint("claim.", h.serial), &h.results)
		record.Partition = end.Partition
		e2e.Check(h.t, everywhere.ProduceSync(h.t.Context(), record).FirstErr())
	})
}

// switchVersion ends a rollout, after which a producer sends an old claim again.
func (h *history) switchVersion() {
	h.stop()
	var next struct{ Commitment receipt.Digest }
	h.Run(h.t, 0, nil, "model generate next.onnx --layers 2 --width 16 --seed", 1+h.serial)
	h.Run(h.t, 0, &next, "model publish next.onnx --name fraud --activate --dir cluster")
	h.model = next.Commitment
	h.produce(h.t, h.sendOne(h.scored, &h.letters))
}

// restore undoes whatever the cluster has done with some claims, while the relay may be waiting for them.
func (h *history) restore() {
	h.Run(h.t, 0, nil, "backup --dir cluster --out backup")
	h.sendSome(&h.results)
	time.Sleep(time.Duration(h.random.IntN(1500)) * time.Millisecond)
	for _, node := range h.Layout.Nodes {
		e2e.Check(h.t, h.Kill(node.Name))
	}
	h.Run(h.t, 0, nil, "restore backup --dir cluster --accept-loss")
	h.Layout = e2e.Must(deploy.Load(h.Path("cluster")))
	h.StartAll(h.t)
}
