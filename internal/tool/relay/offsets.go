package relay

// Kafka's offsets can mislead a relay in three ways.
//
// A topic is deleted and made anew while a batch is scored. The broker files the batch's offsets under the topic's name, and the next
// relay would skip that many of the new topic's claims. So each offset is stamped with its topic's ID, and one of another topic is dropped.
//
// The topic's retention deletes claims that no relay has read. The library would go on from the oldest that is left. So the relay
// writes a dead letter that names the offsets which it missed.
//
// The broker forgets the offsets of a group that has been idle for a week. The next relay would repeat every result. But each result and
// dead letter names its group and its claim's place, so the relay reads those, and commits the offsets again before it joins.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const stampPrefix = "topic "

// stamp is the metadata of the offsets that this session commits.
func (s *session) stamp() string { return stampPrefix + kadm.TopicID(s.claimsID).String() }

// isStale believes an offset that has no stamp, such as one that the operator has set.
func (s *session) isStale(metadata string) bool {
	return strings.HasPrefix(metadata, stampPrefix) && metadata != s.stamp()
}

func (s *session) stampOffsets(request *kmsg.TxnOffsetCommitRequest) error {
	for _, topic := range request.Topics {
		for i := range topic.Partitions {
			topic.Partitions[i].Metadata = new(s.stamp())
		}
	}
	return nil
}

// examineOffsets is given those of each assignment. An error makes the member join again.
func (s *session) examineOffsets(ctx context.Context, kafka *kgo.Client, reply *kmsg.OffsetFetchResponse) error {
	var unread []int32
	s.stale = nil
	for _, topic := range reply.Topics {
		for _, partition := range topic.Partitions {
			if partition.Offset < 0 && partition.ErrorCode == 0 {
				unread = append(unread, partition.Partition)
			} else if partition.Metadata != nil && s.isStale(*partition.Metadata) {
				s.stale = append(s.stale, partition.Partition)
			}
		}
	}
	if unread == nil {
		return nil
	}
	return s.commitStarts(ctx, kafka, unread)
}

// commitStarts gives each partition an offset before it has had a claim, or else nothing would show that its first claims were deleted.
func (s *session) commitStarts(ctx context.Context, kafka *kgo.Client, partitions []int32) error {
	starts, err := kadm.NewClient(kafka).ListStartOffsets(ctx, s.Claims)
	if err != nil {
		return err
	}
	topic := kmsg.OffsetCommitRequestTopic{Topic: s.Claims, TopicID: s.claimsID}
	for _, partition := range partitions {
		if start, found := starts.Lookup(s.Claims, partition); found && start.Err == nil {
			s.starts.Store(partition, start.Offset)
			topic.Partitions = append(topic.Partitions, kmsg.OffsetCommitRequestTopicPartition{Partition: partition, Offset: start.Offset, LeaderEpoch: -1, Metadata: new(s.stamp())})
		}
	}
	request := kmsg.NewPtrOffsetCommitRequest()
	request.Group, request.Topics = s.Group, []kmsg.OffsetCommitRequestTopic{topic}
	request.MemberID, request.Generation = kafka.GroupMetadata()
	_, err = request.RequestWith(ctx, kafka) // If the group has changed, the partitions' next owner commits them.
	return err
}

func (s *session) dropStaleOffsets(_ context.Context, offsets map[string]map[int32]kgo.Offset) (map[string]map[int32]kgo.Offset, error) {
	for partition := range offsets[s.Claims] {
		if slices.Contains(s.stale, partition) {
			s.Log.Warn("reading from the start, since the group's offset is of an earlier topic of this name", "topic", s.Claims, "partition", partition)
			offsets[s.Claims][partition] = kgo.NewOffset().AtStart()
		}
	}
	return offsets, nil
}

// A gap is some records that the topic deleted before the group had read them.
type gap struct {
	first *kgo.Record // has only a place
	cause error
}

// gapsBefore passes over the offsets that a compaction or a transaction has left unused, since those lie after the partition's start.
func (s *session) gapsBefore(fetches kgo.Fetches) (gaps []gap) {
	committed := s.kafka.Client().CommittedOffsets()[s.Claims]
	seen := map[int32]bool{}
	fetches.EachPartition(func(p kgo.FetchTopicPartition) {
		next, has := committed[p.Partition]
		if start, hasStart := s.starts.Load(p.Partition); !has && hasStart {
			next.Offset, has = start.(int64), true
		}
		if !has || len(p.Records) == 0 || seen[p.Partition] {
			return
		}
		seen[p.Partition] = true
		if kept := min(p.LogStartOffset, p.Records[0].Offset); kept > next.Offset {
			gaps = append(gaps, gap{
				&kgo.Record{Topic: s.Claims, Partition: p.Partition, Offset: next.Offset, Value: []byte{}},
				fmt.Errorf("the topic deleted the offsets %d to %d before they were read: send any claims among them again", next.Offset, kept-1),
			})
		}
	})
	return gaps
}

// recoverOffsets does nothing for a group that has an offset, since the broker forgets all of a group's offsets together.
func (s *session) recoverOffsets(ctx context.Context, kafka *kgo.Client) error {
	admin := kadm.NewClient(kafka)
	if has, err := s.hasOffsets(ctx, admin); has || err != nil {
		return err
	}
	ended, err := s.readEnded(ctx, admin)
	if errors.Is(err, kerr.TopicAuthorizationFailed) {
		s.Log.Warn("the group has no offsets, and may not read its own results. If Kafka has forgotten its offsets, those results will come again")
		return nil
	} else if err != nil {
		return fmt.Errorf("the group has no offsets, and its earlier results can't be read: %w", err)
	}
	if has, err := s.hasOffsets(ctx, admin); has || err != nil || len(ended) == 0 { // another relay may have been quicker
		return err
	}
	var offsets kadm.Offsets
	for partition, last := range ended {
		offsets.Add(kadm.Offset{Topic: s.Claims, Partition: partition, At: last + 1, LeaderEpoch: -1, Metadata: s.stamp()})
	}
	s.Log.Warn("Kafka has forgotten the group's offsets, so the relay goes on after the group's last results", "offsets", ended)
	ctx, cancel := context.WithTimeout(ctx, askingTime)
	defer cancel()
	if err := admin.CommitAllOffsets(ctx, s.Group, offsets); err != nil && !errors.Is(err, kerr.UnknownMemberID) { // which says that another has joined
		return fmt.Errorf("committing the group's offsets: %w", err)
	}
	return nil
}

func (s *session) hasOffsets(ctx context.Context, admin *kadm.Client) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, askingTime)
	defer cancel()
	offsets, err := admin.FetchOffsets(ctx, s.Group)
	if err != nil && !errors.Is(err, kerr.GroupIDNotFound) {
		return false, fmt.Errorf("reading the offsets of the group %q: %w", s.Group, err)
	}
	return len(offsets[s.Claims]) > 0, nil
}

// readEnded returns, by the partition of the claims, the last offset for which this group has written a result or a dead letter.
func (s *session) readEnded(ctx context.Context, admin *kadm.Client) (map[int32]int64, error) {
	asking, cancel := context.WithTimeout(ctx, askingTime)
	defer cancel()
	starts, noStarts := admin.ListStartOffsets(asking, s.outputs()...)
	ends, noEnds := admin.ListCommittedOffsets(asking, s.outputs()...)
	if err := errors.Join(noStarts, noEnds, starts.Error(), ends.Error()); err != nil {
		return nil, err
	}
	type partition struct {
		topic  string
		number int32
	}
	unread, ended := map[partition]int64{}, map[int32]int64{}
	ends.Each(func(end kadm.ListedOffset) {
		if start, _ := starts.Lookup(end.Topic, end.Partition); start.Offset < end.Offset {
			unread[partition{end.Topic, end.Partition}] = end.Offset
		}
	})
	if len(unread) == 0 {
		return ended, nil
	}
	s.Log.Info("the group has no offsets, so the relay looks for its earlier results", "in", s.outputs())
	reader, err := kgo.NewClient(append(slices.Clone(s.Kafka), // a partition ends in a transaction's control record
		kgo.ConsumeTopics(s.outputs()...), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords())...)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	for own := s.origin(); len(unread) > 0; {
		waiting, cancel := context.WithTimeout(ctx, askingTime)
		fetches := reader.PollFetches(waiting)
		cancel()
		if err := fetches.Err(); errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil { // as when a cleaner has removed the last records
			s.Log.Warn("some partitions gave no more records, so any results in their rest will come again", "partitions", slices.Collect(maps.Keys(unread)))
			break
		} else if err != nil {
			return nil, err
		}
		for record := range fetches.RecordsAll() {
			if at := (partition{record.Topic, record.Partition}); record.Offset+1 >= unread[at] {
				delete(unread, at)
			}
			if claim, offset, ok := parsePlace(s.Claims, headerOf(record, sourceHeader)); ok && headerOf(record, groupHeader) == own {
				ended[claim] = max(ended[claim], offset)
			}
		}
	}
	return ended, nil
}

// origin is the value of groupHeader. Groups may share a topic of results or of dead letters.
func (s *session) origin() string { return s.Group + " " + s.stamp() }
