package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/receipt"
)

// oldBackup is a day, and some slack for a nightly backup.
const oldBackup = 26 * time.Hour

// mostBackupLag is what `backup --follow` is to keep within.
const mostBackupLag = 15 * time.Minute

// warnings lists all in a status that needs the operator. The command and the page show this list and judge nothing themselves,
// so that one can't be green while the other warns.
func warnings(s api.Status, now time.Time) []api.Warning {
	list := []api.Warning{}
	add := func(about, text string) {
		if text != "" {
			list = append(list, api.Warning{About: about, Text: text})
		}
	}
	add(s.Gateway, s.Clock)
	add("keys", s.Keys)
	switch {
	case s.Scheduler == "": // and then nothing is known of sealers and provers
		add("scheduler", "none is elected")
	case s.Sealers == 0:
		add("sealers", "none is live")
	}
	if s.Scheduler != "" && s.Provers == 0 {
		add("provers", "none is live")
	}
	if s.ProversMissing > 0 {
		add("provers", fmt.Sprintf("the autoscaler has not brought %d that the declared cores allow, so bulk jobs may be late", s.ProversMissing))
	}
	for _, store := range s.Stores {
		add(store.Name, storeTrouble(store))
	}
	add("nodes", downNodes(s))
	for _, n := range s.Nodes {
		if n.Refusing && s.Ready && n.Name != s.Gateway { // or else the others have this gateway's trouble
			add(n.Name, "it can take no work, so ask it for its status")
		}
	}
	for _, r := range s.Refused {
		add("refused", fmt.Sprintf("%v: %s", r.Version, r.Why))
	}
	for _, m := range s.Missed {
		add("target", nameOf(s.Models, m.Version)+": "+m.Why)
	}
	add("retention", s.RetentionProblem)
	if age := now.Sub(s.LastBackup); !s.LastBackup.IsZero() && age > oldBackup {
		add("backup", fmt.Sprintf("the last was taken %d hours ago", int(age.Hours())))
	} else if lag := now.Sub(s.FollowedUntil); !s.FollowedUntil.IsZero() && lag > mostBackupLag {
		add("backup", fmt.Sprintf("`backup --follow` is %d minutes behind", int(lag.Minutes())))
	}
	if i := slices.IndexFunc(s.Stores, func(store api.Store) bool { return store.InBackup > 0 }); i >= 0 {
		add("restore", fmt.Sprintf("%s has yet to copy %d segments from the backup, so keep that", s.Stores[i].Name, s.Stores[i].InBackup))
	}
	for _, w := range s.Witnesses {
		if w.Problem != "" {
			add("witness", w.URL+": "+w.Problem)
		}
	}
	if len(list) == 0 && !s.Ready {
		add(s.Gateway, "it has yet to hear from enough of the stores that it may answer")
	}
	return list
}

// nameOf lists the names that have a version. If none has, it returns the commitment.
func nameOf(models []api.Model, version receipt.Digest) string {
	var names []string
	for _, m := range models {
		if slices.Contains(m.Versions, version) {
			names = append(names, m.Name)
		}
	}
	return cmp.Or(strings.Join(names, ", "), version.String())
}

func storeTrouble(s api.Store) string {
	var troubles []string
	switch {
	case s.Phase == "unreachable":
		troubles = append(troubles, "it is unreachable")
	case !s.Quorum:
		troubles = append(troubles, "it has no quorum")
	case !s.CaughtUp:
		troubles = append(troubles, "it is not caught up")
	}
	if s.Full {
		troubles = append(troubles, "its disk is too full for new work")
	}
	if s.Detail != "" {
		troubles = append(troubles, s.Detail)
	}
	return strings.Join(troubles, "; ")
}

// downNodes leaves out the stores, which have warnings of their own, and the provers if there is no scheduler to tell of them.
func downNodes(s api.Status) string {
	var down []string
	for _, n := range s.Nodes {
		isUnknown := n.Role == string(cluster.Prover) && s.Scheduler == ""
		if !n.Up && n.Role != string(cluster.Store) && !isUnknown {
			down = append(down, n.Name)
		}
	}
	if down == nil {
		return ""
	}
	return "down: " + strings.Join(down, ", ")
}
