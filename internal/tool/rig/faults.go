package rig

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

// A Fault is written WHO@WHEN, or WHO@WHEN+DOWN if the victims come back. WHO is a node's
// name, "scheduler", "all", a zone such as "zone-a", or a part of the provers such as "10%".
type Fault struct {
	Who      string
	At, Down time.Duration
}

// UnmarshalText parses, for example, "scheduler@2m" or "store-1@30s+10s".
func (k *Fault) UnmarshalText(text []byte) (err error) {
	who, when, _ := strings.Cut(string(text), "@")
	at, down, returns := strings.Cut(when, "+")
	k.Who = who
	if k.At, err = time.ParseDuration(at); err == nil && returns {
		k.Down, err = time.ParseDuration(down)
	}
	if err != nil || who == "" {
		return fmt.Errorf("%q is not WHO@WHEN or WHO@WHEN+DOWN, such as scheduler@2m", text)
	}
	return nil
}

// Percent is the part of the provers that k means.
func (k Fault) Percent() (int, error) {
	number, ok := strings.CutSuffix(k.Who, "%")
	percent, err := strconv.Atoi(number)
	if !ok || err != nil || percent < 1 || percent > 100 {
		return 0, fmt.Errorf("%q is not a part of the provers", k.Who)
	}
	return percent, nil
}

// partOf rounds up.
func partOf(provers, percent int) int { return (provers*percent + 99) / 100 }

// Victims returns the names that k means at this moment.
func (r *Rig) Victims(ctx context.Context, admin *client.Client, k Fault) ([]string, error) {
	if k.Who == "scheduler" {
		status, err := Await(ctx, admin, func(s client.Status) bool { return s.Scheduler != "" })
		return []string{status.Scheduler}, err
	}
	if strings.HasSuffix(k.Who, "%") {
		percent, err := k.Percent()
		if err != nil {
			return nil, err
		}
		provers := r.Nodes(cluster.Prover)
		var names []string
		for _, node := range provers[:partOf(len(provers), percent)] {
			names = append(names, node.Name)
		}
		return names, nil
	}
	var names []string
	for _, node := range r.Layout.Nodes {
		if k.Who == node.Name || k.Who == "all" || node.Zone != "" && k.Who == "zone-"+node.Zone {
			names = append(names, node.Name)
		}
	}
	if names == nil {
		return nil, fmt.Errorf("no node is named %q", k.Who)
	}
	return names, nil
}
