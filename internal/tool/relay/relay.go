// Package relay scores the claims of a Kafka topic, and passes on their verified results.
//
// It promises that a relay which is killed at any moment loses no claim, and has none scored twice:
//
//  1. A record's request ID depends only on the record and its model's name. So a record that is read again gets the outcome that it already has.
//  2. One transaction writes a batch's results and dead letters, and moves the group's offsets past the batch.
//  3. A webhook has taken each result of a batch before that transaction begins. It may get a result again, under the same message ID.
//  4. A record becomes a dead letter only for a fault of its own. Any other fault is waited out, or stops the relay before the transaction.
//
// It may import the client, and csvinput.
package relay

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/client"
)

const (
	// batchRecords bounds a batch. A relay's rate is that many for each wait of the cluster.
	batchRecords = 20_000
	// takeoverTime is how long a killed relay keeps its partitions.
	takeoverTime = 10 * time.Second
	// transactionTime is how long one that was killed in a transaction holds up the group, and the readers of its results.
	transactionTime = 30 * time.Second
	complainEvery   = 10 * time.Second
)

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

	complaints rate.Sometimes
}

// Counts are of the records whose transactions were committed.
type Counts struct {
	Verified    int `json:"verified"`
	DeadLetters int `json:"dead_letters"`
}

// Run returns nil once ctx has ended.
func (r *Relay) Run(ctx context.Context) (counts Counts, _ error) {
	r.complaints.Interval = complainEvery
	network, err := client.New(r.Network)
	if err != nil {
		return counts, err
	}
	defer network.Close()
	session, err := kgo.NewGroupTransactSession(append(slices.Clone(r.Kafka),
		kgo.ConsumerGroup(r.Group), kgo.ConsumeTopics(r.Claims), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.SessionTimeout(takeoverTime),
		kgo.TransactionalID(r.Group+"-"+rand.Text()), kgo.TransactionTimeout(transactionTime),
	)...)
	if err != nil {
		return counts, err
	}
	defer session.Close()
	err = r.checkTopics(ctx, session.Client())
	if err == nil {
		r.Log.Info("relaying", "from", r.Claims, "group", r.Group)
	}
	for err == nil {
		err = r.relayBatch(ctx, session, network, &counts)
	}
	if ctx.Err() != nil {
		return counts, nil
	}
	return counts, err
}

// ErrNoBroker means that the relay could not begin.
var ErrNoBroker = errors.New("no broker of Kafka could be asked")

// checkTopics finds a misspelt name before any claim is scored. A consumer would wait for such a topic in silence.
func (r *Relay) checkTopics(ctx context.Context, kafka *kgo.Client) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	request := kmsg.NewPtrMetadataRequest()
	for _, name := range []string{r.Claims, r.Results, r.DeadLetters} {
		if name != "" {
			request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: &name})
		}
	}
	reply, err := request.RequestWith(ctx, kafka)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoBroker, err)
	}
	for _, topic := range reply.Topics {
		if err := kerr.ErrorForCode(topic.ErrorCode); err != nil && err != kerr.LeaderNotAvailable {
			return fmt.Errorf("the topic %q: %w", *topic.Topic, err)
		}
	}
	return nil
}

func (r *Relay) relayBatch(ctx context.Context, session *kgo.GroupTransactSession, network *client.Client, counts *Counts) error {
	fetches := session.PollRecords(ctx, batchRecords)
	if err := ctx.Err(); err != nil {
		return err
	}
	for _, failure := range fetches.Errors() {
		if refusal, ok := errors.AsType[*kerr.Error](failure.Err); ok && !refusal.Retriable && !isOfRebalance(refusal) {
			return fmt.Errorf("reading %s: %w", r.Claims, failure.Err)
		}
		r.Log.Warn("reading the claims", "error", failure.Err)
	}
	claims := fetches.Records()
	if len(claims) == 0 {
		return nil
	}
	outcomes := make([]*kgo.Record, len(claims))
	scoring, scoringCtx := errgroup.WithContext(ctx)
	for i, claim := range claims {
		scoring.Go(func() (err error) {
			if outcomes[i], err = r.settle(scoringCtx, network, claim); err != nil {
				return fmt.Errorf("%s: %w", placeOf(claim), err)
			}
			return nil
		})
	}
	if err := scoring.Wait(); err != nil {
		return err
	}
	outcomes = slices.DeleteFunc(outcomes, func(outcome *kgo.Record) bool { return outcome == nil })
	committed, err := commit(ctx, session, outcomes)
	if !committed {
		r.Log.Info("a batch will be read again, since its transaction was not committed", "records", len(claims))
		return err
	}
	dead := len(slices.DeleteFunc(outcomes, func(outcome *kgo.Record) bool { return outcome.Topic != r.DeadLetters }))
	counts.Verified, counts.DeadLetters = counts.Verified+len(claims)-dead, counts.DeadLetters+dead
	if dead > 0 {
		r.Log.Warn("some records have no result", "records", dead, "see", r.DeadLetters)
	}
	return err
}

// isOfRebalance reports whether the group has only dropped this member, which then joins again.
func isOfRebalance(err *kerr.Error) bool {
	return err == kerr.UnknownMemberID || err == kerr.IllegalGeneration || err == kerr.RebalanceInProgress
}

// commit reports false, with no error, if the group has changed meanwhile. The session then goes back to the committed offsets.
func commit(ctx context.Context, session *kgo.GroupTransactSession, outcomes []*kgo.Record) (committed bool, _ error) {
	// A relay that is told to stop ends its transaction first, so that no reader waits for that.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), transactionTime)
	defer cancel()
	if err := session.Begin(); err != nil {
		return false, fmt.Errorf("beginning a transaction: %w", err)
	}
	unwritten := session.ProduceSync(ctx, outcomes...).FirstErr()
	committed, err := session.End(ctx, unwritten == nil)
	if err = errors.Join(unwritten, err); err != nil {
		return committed, fmt.Errorf("writing to Kafka: %w", err)
	}
	return committed, nil
}
