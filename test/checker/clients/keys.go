package clients

import (
	"context"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// ReplaceKey runs the command once. Exit 3 means that some node could not be told, which RetireKey makes up for.
func (o *Operator) ReplaceKey(ctx context.Context, kind string) error {
	return o.DemandOnce(ctx, history.Recovery, "keys replace "+kind+" works", func(patient context.Context) error {
		if err := o.Run(patient, nil, "keys", "replace", kind, "--dir", o.Dir); exitCode(err) != 3 {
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
