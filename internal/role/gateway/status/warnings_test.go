package status

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestEachTroubleIsOneWarning(t *testing.T) {
	now := time.Now()
	for want, harm := range map[string]func(*api.Status){
		"":                             func(*api.Status) {},
		"gateway-1 it is behind":       func(s *api.Status) { s.Clock = "it is behind" },
		"gateway-1 it has yet to hear": func(s *api.Status) { s.Ready = false },
		"keys retired":                 func(s *api.Status) { s.Keys = "retired" },
		"scheduler none":               func(s *api.Status) { s.Scheduler, s.Sealers, s.Provers, s.Nodes[0].Up = "", 0, 0, false },
		"sealers none":                 func(s *api.Status) { s.Sealers = 0 },
		"provers none":                 func(s *api.Status) { s.Provers = 0 },
		"nodes down: prover-1":         func(s *api.Status) { s.Nodes[0].Up = false },
		"store-1 it is unreachable": func(s *api.Status) {
			s.Stores[0], s.Nodes[1].Up = api.Store{Name: "store-1", Phase: "unreachable"}, false
		},
		"store-1 it has no quorum":     func(s *api.Status) { s.Stores[0].Quorum = false },
		"store-1 it is not caught up":  func(s *api.Status) { s.Stores[0].CaughtUp = false },
		"store-1 its disk is too full": func(s *api.Status) { s.Stores[0].Full = true },
		"store-1 damaged":              func(s *api.Status) { s.Stores[0].Detail = "damaged" },
		"refused 00":                   func(s *api.Status) { s.Refused = []api.Refusal{{Why: "too large"}} },
		"target fraud: slow": func(s *api.Status) {
			s.Missed, s.Models = []api.Refusal{{Why: "slow"}}, []api.Model{{Name: "fraud", Versions: make([]receipt.Digest, 1)}}
		},
		"retention segment 1 is missing":     func(s *api.Status) { s.RetentionProblem = "segment 1 is missing" },
		"backup the last was taken 27 hours": func(s *api.Status) { s.LastBackup = now.Add(-27 * time.Hour) },
		"witness w: no answer":               func(s *api.Status) { s.Witnesses[0].Problem = "no answer" },
	} {
		s := api.Status{
			Gateway: "gateway-1", Ready: true, Scheduler: "scheduler-1", Sealers: 1, Provers: 1, LastBackup: now, Witnesses: []api.Witness{{URL: "w"}},
			Nodes:  []api.Node{{Name: "prover-1", Role: "prover", Up: true}, {Name: "store-1", Role: "store", Up: true}},
			Stores: []api.Store{{Name: "store-1", Phase: "serving", Quorum: true, CaughtUp: true}},
		}
		harm(&s)
		if got := warnings(s, now); len(got) != min(1, len(want)) || want != "" && !strings.HasPrefix(fmt.Sprint(got[0]), "{"+want) {
			t.Errorf("got %v, want %q", got, want)
		}
	}
}
