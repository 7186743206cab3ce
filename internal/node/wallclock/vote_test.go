package wallclock

import (
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// A node is a letter for its role and a digit for its host: g is a gateway, s a scheduler and t or T a store. The voting node is
// the first of those that agree. D is the database, and B the bucket. A clock that disagrees is behind, or with + ahead.
func TestAHostHasOneVote(t *testing.T) {
	for name, c := range map[string]struct {
		nodes, agree, disagree string
		trusted                bool
	}{
		"the first host after a power cut":      {"g1 g2 t3 t4 t5", "s1 g1", "", false},
		"that host, with a store":               {"g1 g2 t1 t2 t3", "s1 g1 t1", "", false},
		"that, against a second store":          {"g1 g2 t1 t2 t3", "g1 t1", "t2", false},
		"that host, against the database":       {"g1 g2 s1 s2 D", "s1 g1", "D B", false},
		"its only gateway":                      {"g1 s1 D", "g1 s1", "D B", false},
		"a scheduler that may be beside it":     {"g1 g2 t3 t4 t5", "s6 g1", "", false},
		"pods that may share a machine":         {"g1 g2 t3 t4 t5", "s6 g1 t3", "t4", false},
		"an only gateway and its scheduler":     {"g1 s2 D", "s2 g1", "D B", false},
		"a wrong store beside a lost one":       {"g1 g2 t3 t4 t5", "s1 g1 g2 t3", "t4", true},
		"two hosts":                             {"g1 g2 t3 t4 t5", "g1 g2", "", true},
		"two against a host of many nodes":      {"g1 g2 g3 t1 t2 t3", "g2 g3", "g1 t1", true},
		"one host that has it all":              {"g1 t1", "s1 g1 t1", "", true},
		"the one of two that has most stores":   {"g1 g2 t1 t2 T1", "g1 t1 T1", "g2 t2", false},
		"that one, if the other is ahead":       {"g1 g2 t1 t2 T1", "g1 t1 T1", "+g2 +t2", true},
		"the other, if it is behind":            {"g1 g2 t1 t2 T1", "s2 g2 t2", "+g1 +t1 +T1", false},
		"the other":                             {"g1 g2 t1 t2 T1", "s2 g2 t2", "g1 t1 T1", false},
		"a scheduler and the database":          {"g1 g2 s1 s2 D", "s1 D", "", true},
		"the last host and the bucket":          {"g1 g2 s1 s2 D", "s1 g1 B", "D", true},
		"both schedulers and the last gateway":  {"g1 g2 s1 s2 D", "s1 g1 s2", "D B", true},
		"the database's host, of three":         {"g1 g2 g3 s1 s2 s3 D", "s1 g1 D", "g2 g3 s2 s3 B", false},
		"the other two":                         {"g1 g2 g3 s1 s2 s3 D", "g2 g3 s2 s3 B", "s1 g1 D", true},
		"the database and one of two hosts":     {"g1 g2 s1 s2 D", "s1 g1 D", "g2 s2 B", true},
		"a scheduler that agrees with no voter": {"g1 g2 s1 s2 D", "s1 s2 B", "", false},
	} {
		peer := func(node string) cluster.Peer {
			if name, ok := map[string]string{"D": databaseName, "B": bucketName}[node]; ok {
				return cluster.Peer{Name: name}
			}
			return cluster.Peer{Name: node, Addr: "host-" + node[1:] + ":1"}
		}
		var e electorate
		for node := range strings.FieldsSeq(c.nodes) {
			role := map[byte]*[]cluster.Peer{'g': &e.gateways, 's': &e.umpires, 't': &e.storage, 'T': &e.storage, 'D': &e.storage}[node[0]]
			*role = append(*role, peer(node))
		}
		offsets := map[string]time.Duration{}
		for node := range strings.FieldsSeq(c.agree) {
			offsets[peer(node).Name] = 0
		}
		for node := range strings.FieldsSeq(c.disagree) {
			node, isAhead := strings.CutPrefix(node, "+")
			offsets[peer(node).Name] = map[bool]time.Duration{false: -time.Hour, true: time.Hour}[isAhead]
		}
		if _, err := e.vote(offsets); (err == nil) != c.trusted {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The database and the bucket share a machine, whose clock is wrong. The gateway can't tell that from its own being wrong.
func TestOneMachineGoesOnBesideAWrongClockOnTheOther(t *testing.T) {
	knownbug.Expect(t, "DC4")
	e := electorate{
		storage:  []cluster.Peer{{Name: databaseName}},
		gateways: []cluster.Peer{{Name: "gateway-1", Addr: "host:1"}}, umpires: []cluster.Peer{{Name: "scheduler-1", Addr: "host:2"}},
	}
	if _, err := e.vote(map[string]time.Duration{"gateway-1": 0, "scheduler-1": 0, databaseName: time.Hour, bucketName: time.Hour}); err != nil {
		t.Error(err)
	}
}
