package clients

import (
	"context"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// ReplaceKey runs the command once. Exit 3 means that some node could not be told, which RetireKey makes up for.
func (c *Clients) ReplaceKey(ctx context.Context, kind string) error {
	if kind == "admin-token" { // the old one is refused at once, even to a switch that has begun
		c.switching.Lock()
		defer c.switching.Unlock()
	}
	return c.DemandOnce(ctx, history.Recovery, "keys replace "+kind+" works", func(patient context.Context) error {
		if err := c.Run(patient, nil, "keys", "replace", kind, "--dir", c.Dir); exitCode(err) != 3 {
			return err
		}
		return patient.Err()
	})
}

// RetireKey demands that no old key of that kind is left.
func (o *Operator) RetireKey(ctx context.Context, kind string) error {
	return o.Demand(ctx, history.Recovery, "the old "+kind+" is retired", func(ctx context.Context) error {
		return o.Run(ctx, nil, "keys", "retire", kind, "--dir", o.Dir)
	})
}
