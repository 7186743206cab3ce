// Package relay scores the claims of a Kafka topic, and passes on their verified results.
//
// It promises that a relay which is killed at any moment loses no claim, and has none scored twice:
//
//  1. A record's request ID depends only on the record and its model's name. So a record that is read again gets the outcome that it already has.
//  2. One transaction writes a batch's results and dead letters, and moves the group's offsets past the batch.
//  3. A webhook has taken each result of a batch before that transaction begins. It may get a result again, under the same message ID.
//  4. A record becomes a dead letter only for a fault of its own. Any other fault is waited out, or stops the relay before the transaction.
//  5. An offset counts only in the topic that it was read from, and no jump of an offset is silent. See offsets.go.
//
// It may import the client, and csvinput.
package relay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/process"
)

const complainEvery = 10 * time.Second

// A Relay is one member of a consumer group.
type Relay struct {
	// Kafka says how to reach the brokers.
	Kafka []kgo.Opt
	// Results is empty if there is a Webhook.
	Group, Claims, Results, DeadLetters string
	Webhook                             *Webhook

	// Network must have a SaltKey.
	Network client.Config
	// Model and ServiceClass are for the records that name none.
	Model, ServiceClass string
	WithReceipts        bool
	Log                 *slog.Logger

	network    *client.Client
	counts     Counts
	batches    batchSize
	complaints rate.Sometimes
}

// Counts are of the records whose transactions were committed.
type Counts struct {
	Verified    int `json:"verified"`
	DeadLetters int `json:"dead_letters"`
}

// Run returns nil once ctx has ended.
func (r *Relay) Run(ctx context.Context) (_ Counts, err error) {
	r.complaints.Interval, r.batches = complainEvery, newBatchSize()
	if r.network, err = client.New(r.Network); err != nil {
		return r.counts, err
	}
	defer r.network.Close()
	for {
		err := r.runSession(ctx)
		if ctx.Err() != nil {
			return r.counts, nil
		} else if !errors.Is(err, errRejoin) {
			return r.counts, err
		}
		r.Log.Warn("joining the group again", "cause", err)
	}
}

// checkPins finds a misspelt name before it makes a dead letter of every claim. A name may be pinned before it is published, beside one that is.
func (r *Relay) checkPins(ctx context.Context) error {
	models, err := outlasting(ctx, r, func() ([]client.Model, error) { return r.network.Models(ctx) })
	if err != nil || slices.ContainsFunc(models, func(m client.Model) bool { return len(r.Network.Pinned[m.Name]) > 0 }) {
		return err
	}
	return fmt.Errorf("the cluster offers this tenant no model of the names that --model pins: %q", slices.Sorted(maps.Keys(r.Network.Pinned)))
}

// outlasting waits out an outage of the cluster of any length, since Kafka keeps the claims meanwhile.
func outlasting[T any](ctx context.Context, r *Relay, call func() (T, error)) (T, error) {
	for {
		reply, err := call()
		if !errors.Is(err, client.ErrUnreachable) || !process.Sleep(ctx, time.Second) {
			return reply, err
		}
		r.complaints.Do(func() { r.Log.Warn("waiting for the cluster", "error", err) })
	}
}
