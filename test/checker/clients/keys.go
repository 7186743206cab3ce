package clients

import (
	"context"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// ReplaceKey runs the command once. Exit 3 means that some node could not be told, which RetireKey makes up for.
func (o *Operator) ReplaceKey(ctx context.Context, kind string) error {
	d := history.Demand{Span: history.Span{From: o.Now()}, Promise: history.Recovery, What: "keys replace " + kind + " works"}
	err := o.Run(ctx, nil, "keys", "replace", kind, "--dir", o.Dir)
	if d.To = o.Now(); exitCode(err) == 0 || exitCode(err) == 3 {
		o.record(d)
		return ctx.Err()
	}
	d.Unmet = err.Error()
	o.record(d)
	return ErrUnmet
}

// RetireKey demands that no old key of that kind is left.
func (o *Operator) RetireKey(ctx context.Context, kind string) error {
	return o.Demand(ctx, history.Recovery, "the old "+kind+" is retired", func(ctx context.Context) error {
		return o.Run(ctx, nil, "keys", "retire", kind, "--dir", o.Dir)
	})
}
