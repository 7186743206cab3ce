package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	// askingTime bounds a question to the brokers.
	askingTime = 30 * time.Second
	// defaultLimit is a little under Kafka's default max.message.bytes. It is taken for a topic whose settings the relay may not read.
	defaultLimit = 1_000_012
	// The library takes only limits between these.
	leastLimit, greatestLimit = 512, 64 << 20
)

// ErrNoBroker means that the relay could not begin.
var ErrNoBroker = errors.New("no broker of Kafka could be asked")

// topics is what the brokers said of the relay's topics.
type topics struct {
	// claimsID differs from that of any earlier topic of the same name.
	claimsID [16]byte
	// limits has each topic's max.message.bytes.
	limits map[string]int32
}

// outputs lists the topics that the relay writes.
func (r *Relay) outputs() []string {
	return slices.DeleteFunc([]string{r.Results, r.DeadLetters}, func(name string) bool { return name == "" })
}

// describeTopics also finds a misspelt name before any claim is scored. A consumer would wait for such a topic in silence.
func (r *Relay) describeTopics(ctx context.Context, kafka *kgo.Client) (topics, error) {
	ctx, cancel := context.WithTimeout(ctx, askingTime)
	defer cancel()
	admin := kadm.NewClient(kafka)
	details, err := admin.ListTopics(ctx, append(r.outputs(), r.Claims)...)
	if _, refused := errors.AsType[*kadm.AuthError](err); refused {
		return topics{}, fmt.Errorf("the topics %q: %w", append(r.outputs(), r.Claims), err)
	} else if err != nil {
		return topics{}, fmt.Errorf("%w: %w", ErrNoBroker, err)
	}
	for _, topic := range details.Sorted() {
		if topic.Err != nil && !errors.Is(topic.Err, kerr.LeaderNotAvailable) {
			return topics{}, fmt.Errorf("the topic %q: %w", topic.Topic, topic.Err)
		}
	}
	found := topics{claimsID: details[r.Claims].ID, limits: map[string]int32{}}
	for _, name := range r.outputs() {
		settings, err := admin.DescribeTopicConfigs(ctx, name)
		if err != nil {
			r.Log.Info("taking Kafka's default max.message.bytes", "topic", name, "error", err)
		}
		for _, topic := range settings {
			for _, setting := range topic.Configs {
				if limit, err := strconv.Atoi(setting.MaybeValue()); err == nil && setting.Key == "max.message.bytes" {
					found.limits[name] = int32(min(max(limit, leastLimit), greatestLimit))
				}
			}
		}
	}
	return found, nil
}

func (t topics) limit(topic string) int32 { return cmp.Or(t.limits[topic], defaultLimit) }

// fits leaves a hundredth of the limit, since a broker may compress a record again, and so make it longer.
func (t topics) fits(record *kgo.Record) bool {
	return sizeOf(record) <= int(t.limit(record.Topic))*99/100
}

// sizeOf bounds the bytes of some records in Kafka's format, each in a batch of its own.
func sizeOf(records ...*kgo.Record) (size int) {
	const ofBatch, ofHeader = 128, 10
	for _, record := range records {
		size += ofBatch + len(record.Key) + len(record.Value)
		for _, header := range record.Headers {
			size += ofHeader + len(header.Key) + len(header.Value)
		}
	}
	return size
}
