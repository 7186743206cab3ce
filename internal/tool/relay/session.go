package relay

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	// takeoverTime is how long a killed relay keeps its partitions.
	takeoverTime = 10 * time.Second
	// transactionTime is how long one that was killed in a transaction holds up the group, and the readers of its results.
	transactionTime = 30 * time.Second
	// noticeTime is how long the claims of a new partition may wait.
	noticeTime = 15 * time.Second
)

// errRejoin ends a session that a new one would get past. The offsets have not moved.
var errRejoin = errors.New("the session has ended")

// A session is the relay's membership of its group, for as long as its topics stay the ones that it first saw.
type session struct {
	*Relay
	topics
	kafka *kgo.GroupTransactSession
	// stale has the partitions of the latest assignment whose offsets are of an earlier topic. Only the library's callbacks use it, in turn.
	stale []int32
	// starts has the offset that commitStarts has given each partition, of which the library knows nothing.
	starts sync.Map
}

func (r *Relay) runSession(ctx context.Context) error {
	s := &session{Relay: r}
	err := s.prepare(ctx)
	if err != nil {
		return err
	}
	s.kafka, err = kgo.NewGroupTransactSession(append(slices.Clone(r.Kafka),
		kgo.ConsumerGroup(r.Group), kgo.ConsumeTopics(r.Claims), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.SessionTimeout(takeoverTime),
		kgo.OnOffsetsFetched(s.examineOffsets), kgo.AdjustFetchOffsetsFn(s.dropStaleOffsets), kgo.MetadataMaxAge(noticeTime),
		kgo.TransactionalID(r.Group+"-"+rand.Text()), kgo.TransactionTimeout(transactionTime), kgo.ProducerBatchMaxBytesFn(s.limit),
	)...)
	if err != nil {
		return err
	}
	defer s.kafka.Close()
	r.Log.Info("relaying", "from", r.Claims, "group", r.Group)
	for err == nil {
		err = s.relayBatch(ctx)
	}
	if errors.Is(err, kerr.UnknownTopicID) {
		return fmt.Errorf("%w, since a topic was deleted: %w", errRejoin, err)
	}
	return err
}

// prepare does all that must come before the group gives this relay any partition.
func (s *session) prepare(ctx context.Context) error {
	kafka, err := kgo.NewClient(s.Kafka...)
	if err != nil {
		return err
	}
	defer kafka.Close()
	if s.topics, err = s.describeTopics(ctx, kafka); err != nil {
		return err
	}
	if err := s.checkPins(ctx); err != nil {
		return err
	}
	return s.recoverOffsets(ctx, kafka)
}

func (s *session) relayBatch(ctx context.Context) error {
	claims, deleted, err := s.poll(ctx)
	if err != nil || len(claims) == 0 {
		return err
	}
	endings, err := s.settleAll(ctx, claims)
	if err != nil {
		return err
	}
	var written []*kgo.Record
	for _, gap := range deleted {
		written = append(written, s.deadLetter(gap.first, gap.cause))
	}
	dead := 0
	for _, e := range endings {
		if e.record != nil {
			written = append(written, e.record)
		}
		if e.resultBytes == 0 {
			dead++
		}
	}
	began := time.Now()
	committed, err := s.commit(ctx, written)
	took := time.Since(began)
	s.batches.ended(endings, sizeOf(written...), took)
	switch {
	case err != nil && took >= transactionTime && len(claims) > 1:
		return fmt.Errorf("%w, since a batch of %d claims was not written in time: %w", errRejoin, len(claims), err)
	case err != nil:
		return err
	case !committed:
		s.Log.Info("a batch will be read again, since its transaction was not committed", "records", len(claims))
		return nil
	}
	for _, gap := range deleted {
		s.Log.Warn("some claims were never read", "from", placeOf(gap.first), "cause", gap.cause)
	}
	s.counts.Verified += len(claims) - dead
	if dead += len(deleted); dead > 0 {
		s.counts.DeadLetters += dead
		s.Log.Warn("some records have no result", "records", dead, "see", s.DeadLetters)
	}
	return nil
}

// poll returns the next batch, and the gaps that come before it.
func (s *session) poll(ctx context.Context) (claims []*kgo.Record, deleted []gap, err error) {
	fetches := s.kafka.PollRecords(ctx, s.batches.records())
	if err := ctx.Err(); err != nil {
		return nil, nil, err
	}
	for _, failure := range fetches.Errors() {
		if refusal, ok := errors.AsType[*kerr.Error](failure.Err); ok && !passes(refusal) {
			return nil, nil, fmt.Errorf("reading %s: %w", s.Claims, failure.Err)
		}
		s.Log.Warn("reading the claims", "error", failure.Err)
	}
	fetches.EachTopic(func(topic kgo.FetchTopic) {
		if topic.TopicID != [16]byte{} && topic.TopicID != s.claimsID { // an old broker's fetches have no ID
			err = kerr.UnknownTopicID
		}
	})
	return fetches.Records(), s.gapsBefore(fetches), err
}

// passes reports whether the library gets past a refusal by itself. A member that the group has dropped joins again.
func passes(err *kerr.Error) bool {
	isOfRebalance := err == kerr.UnknownMemberID || err == kerr.IllegalGeneration || err == kerr.RebalanceInProgress
	return isOfRebalance || err.Retriable && err != kerr.UnknownTopicID
}

// commit reports false, with no error, if the group has changed meanwhile. The session then goes back to the committed offsets.
func (s *session) commit(ctx context.Context, records []*kgo.Record) (committed bool, _ error) {
	// A relay that is told to stop ends its transaction first, so that no reader waits for that.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), transactionTime)
	defer cancel()
	if err := s.kafka.Begin(); err != nil {
		return false, fmt.Errorf("beginning a transaction: %w", err)
	}
	unwritten := s.kafka.ProduceSync(ctx, records...).FirstErr()
	committed, err := s.kafka.End(kgo.PreTxnCommitFnContext(ctx, s.stampOffsets), unwritten == nil)
	if err = errors.Join(unwritten, err); err != nil {
		return committed, fmt.Errorf("writing to Kafka: %w", err)
	}
	return committed, nil
}
