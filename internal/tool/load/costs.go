package load

import (
	"context"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

// Costs are what the nodes spent during a run.
type Costs struct {
	CoreSecondsPerResult float64     `json:"core_seconds_per_result"` // over all roles
	CoreSeconds          float64     `json:"core_seconds"`
	BytesBetweenNodes    float64     `json:"bytes_between_nodes"`
	BytesBetweenRegions  float64     `json:"bytes_between_regions,omitempty"`
	ArchiveBytes         float64     `json:"archive_bytes"` // in each copy
	PaddingRows          float64     `json:"padding_rows"`
	Roles                []RoleCosts `json:"roles"`
	GeneratorCoreSeconds float64     `json:"generator_core_seconds"`
	// Unmeasured names the nodes whose metrics could not be read twice.
	Unmeasured []string `json:"unmeasured,omitempty"`
	// Incomplete has a sentence for each part of the cost that the figures leave out.
	Incomplete []string `json:"incomplete,omitempty"`
}

// RoleCosts are the sums over one role's nodes. Replicas count as the role cluster.Replica.
type RoleCosts struct {
	Role cluster.Role `json:"role"`
	// Nodes, for the replicas, is the most that a scheduler had at once.
	Nodes       int     `json:"nodes"`
	CoreSeconds float64 `json:"core_seconds"`
	BytesSent   float64 `json:"bytes_sent"`
	// PeakMemory is the most that any one node has had resident since it started. Replicas don't report it.
	PeakMemory int64 `json:"peak_memory_bytes"`
}

// Costs samples once more, and divides what has been spent among the results.
func (m *Meter) Costs(ctx context.Context, results int) *Costs {
	m.Sample(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	c := &Costs{GeneratorCoreSeconds: ownCoreSeconds() - m.generator}
	if m.Crossed != nil {
		c.BytesBetweenRegions = float64(m.Crossed() - m.crossedBefore)
	}
	replicas := RoleCosts{Role: cluster.Replica, Nodes: m.mostReplicas}
	for _, role := range []cluster.Role{cluster.Store, cluster.Gateway, cluster.Scheduler, cluster.Sealer, cluster.Prover} {
		sum := RoleCosts{Role: role}
		for _, n := range m.nodes {
			if n.Role != role {
				continue
			}
			c.noteGaps(n)
			c.ArchiveBytes += n.own.spent.archived
			c.PaddingRows += n.own.spent.padding
			sum.Nodes++
			sum.CoreSeconds += n.own.spent.cpu
			sum.BytesSent += n.own.spent.sent
			sum.PeakMemory = max(sum.PeakMemory, int64(n.own.spent.peak))
			replicas.CoreSeconds += n.replicas.spent.cpu
			replicas.BytesSent += n.replicas.spent.sent
		}
		c.add(sum)
		if role == cluster.Store && sum.Nodes == 0 {
			c.Incomplete = append(c.Incomplete, "the database and the bucket are not counted")
		}
	}
	if replicas.CoreSeconds > 0 {
		c.add(replicas)
	} else if replicas.Nodes > 0 {
		c.Incomplete = append(c.Incomplete, fmt.Sprintf("%d provers are not in the cluster's folder, and reported no cost", replicas.Nodes))
	}
	c.CoreSecondsPerResult = c.CoreSeconds / float64(max(results, 1))
	return c
}

func (c *Costs) add(role RoleCosts) {
	c.Roles = append(c.Roles, role)
	c.CoreSeconds += role.CoreSeconds
	c.BytesBetweenNodes += role.BytesSent
}

func (c *Costs) noteGaps(n *watchedNode) {
	switch {
	case n.own.readings < 2:
		c.Unmeasured = append(c.Unmeasured, n.Name)
		c.Incomplete = append(c.Incomplete, n.Name+" gave no figures")
	case n.lostWork || n.silent && !n.stopExpected:
		c.Incomplete = append(c.Incomplete, fmt.Sprintf("%s stopped or fell silent, so its work after its last reading is not counted", n.Name))
	}
}
