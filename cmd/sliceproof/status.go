package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/tool/rig"
)

func init() {
	commands = append(commands, &struct {
		Status statusCmd `cmd:"" group:"operators" help:"Show how a cluster is. Exits 0 if any gateway answers, ready or not."`
	}{})
}

type statusCmd struct {
	clusterFlags
	Wait    time.Duration `placeholder:"TIME" help:"Wait up to this long for the cluster to be ready and every store caught up, and exit 3 if it isn't."`
	Without []string      `placeholder:"STORE" help:"With --wait, the stores that are away. It then waits until any one of the others may restart."`
}

func (c *statusCmd) Run(ctx context.Context, con *console) error {
	admin, err := c.admin()
	if err != nil {
		return err
	}
	var s client.Status
	if c.Wait > 0 {
		ctx, cancel := context.WithTimeout(ctx, c.Wait)
		defer cancel()
		if s, err = rig.Await(ctx, admin, c.isAwaited); err != nil {
			return unreachableError(fmt.Errorf("the cluster was not ready, with every store caught up, within %v", c.Wait))
		}
	} else if s, err = admin.Status(ctx); err != nil {
		return clientError(err)
	}

	yes := map[bool]string{true: "yes", false: "no"}
	var text strings.Builder
	fmt.Fprintf(&text, "ready      %s\nredundant  %s\nscheduler  %s\nsealers    %d\nprovers    %d",
		yes[s.Ready], yes[s.Redundant], cmp.Or(s.Scheduler, "none"), s.Sealers, s.Provers)
	text.WriteString(describeNodes(s))
	fmt.Fprintf(&text, "\nlatency    a target of %g s, and a deadline of %g s", s.TargetLatency, s.Deadline)
	for _, w := range s.Waiting {
		fmt.Fprintf(&text, "\nwaiting    %d for %s", w.Requests, w.For)
	}
	if s.Retention > 0 {
		fmt.Fprintf(&text, "\nretention  %v", time.Duration(s.Retention*float64(time.Second)))
	}
	if !s.LastBackup.IsZero() {
		fmt.Fprintf(&text, "\nbackup     last taken at %s", s.LastBackup.Format(time.RFC3339))
	}
	for _, w := range s.Witnesses {
		if w.Size != nil {
			fmt.Fprintf(&text, "\nwitness    %s: it has cosigned %d segments", w.URL, *w.Size)
		} else if w.Problem == "" {
			fmt.Fprintf(&text, "\nwitness    %s: this gateway has yet to ask it", w.URL)
		}
	}
	if s.BytesPerDay > 0 {
		fmt.Fprintf(&text, "\ngrowth     %.3g GB a day in each store, at this rate", float64(s.BytesPerDay)/1e9)
	}
	for _, store := range s.Stores {
		fmt.Fprintf(&text, "\n%-10s %s", store.Name, describeStore(store))
	}
	for _, line := range describeVersions(s.Models) {
		fmt.Fprintf(&text, "\nmodel      %s", line)
	}
	for _, w := range s.Warnings {
		fmt.Fprintf(&text, "\nwarning    %s: %s", w.About, w.Text)
	}
	con.result(s, "%s", &text)
	return nil
}

func (c *statusCmd) isAwaited(s client.Status) bool {
	missed := func(st api.Store) bool { return !st.CaughtUp && !slices.Contains(c.Without, st.Name) }
	return s.Ready && (s.Sound || s.Restartable && !slices.ContainsFunc(s.Stores, missed))
}

// describeNodes counts the nodes that are up, by their releases.
func describeNodes(s api.Status) (text string) {
	var releases []string
	zones, counts := map[string]bool{}, map[string]int{}
	for _, n := range s.Nodes {
		if zones[n.Zone] = true; n.Up {
			counts[n.Release]++
		}
	}
	for _, release := range slices.Sorted(maps.Keys(counts)) {
		releases = append(releases, fmt.Sprintf("%d up with %s", counts[release], release))
	}
	if delete(zones, ""); len(zones) > 0 {
		verdict := map[bool]string{true: "any one may be lost", false: "not redundant"}[s.ZoneRedundant]
		text = fmt.Sprintf("\nzones      %s: %s", strings.Join(slices.Sorted(maps.Keys(zones)), ", "), verdict)
	}
	return text + "\nnodes      " + strings.Join(releases, "; ")
}

func describeStore(s api.Store) string {
	text := fmt.Sprintf("%s, %d segments", s.Phase, s.Segments)
	if s.InBackup > 0 {
		text += fmt.Sprintf(", %d of them still only in the backup", s.InBackup)
	} else if s.Cold > 0 {
		text += fmt.Sprintf(", %d of them cold", s.Cold)
	}
	return text
}
