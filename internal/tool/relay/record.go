package relay

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/tool/csvinput"
	"github.com/sliceproof/sliceproof/receipt"
)

// These are the headers that the relay adds to those of a claim's record.
const sourceHeader, groupHeader, errorHeader = "sliceproof-source", "sliceproof-group", "sliceproof-error"

// errLongHeaders is for a result that would fit its topic, but for what the claim's record adds.
var errLongHeaders = errors.New("the record's key and headers leave no room for its result")

// ownFaults are the errors that concern one claim, and that no later attempt would mend.
var ownFaults = []error{
	&client.Error{Status: http.StatusBadRequest}, &client.Error{Status: http.StatusRequestEntityTooLarge}, client.ErrConflict, client.ErrFailed,
	client.ErrLost, errRefused, errLongHeaders,
}

func isOwnFault(err error) bool {
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.ByProxy() {
		return false
	}
	if errors.Is(err, client.ErrUnverified) { // What a gateway has answered falsely says nothing of the claim.
		spentOnUnpinnedVersion := errors.Is(err, client.ErrOtherVersion)
		return spentOnUnpinnedVersion
	}
	return slices.ContainsFunc(ownFaults, func(fault error) bool { return errors.Is(err, fault) })
}

// A message is what a topic or a webhook gets of a result.
type message struct {
	receipt.Result
	Receipt   []byte `json:"receipt,omitempty"`
	Inclusion string `json:"inclusion,omitempty"`
}

// An ending is what has become of a claim.
type ending struct {
	// record is the one to write, or nil if the webhook has taken the result.
	record *kgo.Record
	// resultBytes is the size of the result, and 0 for a dead letter.
	resultBytes int
}

// settleAll sends the records of one ID in their order, so that the first of them gets the ID.
func (s *session) settleAll(ctx context.Context, claims []*kgo.Record) ([]ending, error) {
	endings, requests := make([]ending, len(claims)), make([]*receipt.Request, len(claims))
	parallel.For(len(claims), func(i int) {
		var err error
		if requests[i], err = s.requestIn(claims[i]); err != nil {
			endings[i].record = s.deadLetter(claims[i], err)
		}
	})
	byID := map[string][]int{}
	for i, request := range requests {
		if request != nil {
			byID[request.ID] = append(byID[request.ID], i)
		}
	}
	scoring, ctx := errgroup.WithContext(ctx)
	for _, ofID := range byID {
		scoring.Go(func() (err error) {
			for _, i := range ofID {
				if endings[i], err = s.settle(ctx, claims[i], requests[i]); err != nil {
					return fmt.Errorf("%s: %w", placeOf(claims[i]), err)
				}
			}
			return nil
		})
	}
	return endings, scoring.Wait()
}

func (s *session) settle(ctx context.Context, claim *kgo.Record, request *receipt.Request) (e ending, _ error) {
	result, err := outlasting(ctx, s.Relay, func() (*client.Result, error) { return s.network.Score(ctx, request) })
	if err == nil {
		e, err = s.passOn(ctx, claim, result)
	}
	if isOwnFault(err) {
		return ending{record: s.deadLetter(claim, fmt.Errorf("%s: %w", request.ID, err))}, nil
	}
	return e, err
}

func (r *Relay) requestIn(claim *kgo.Record) (*receipt.Request, error) {
	text, _ := io.ReadAll(csvinput.Text(bytes.NewReader(claim.Value))) // which is in memory
	request, err := receipt.ParseRequest(text)
	if err != nil {
		return nil, err
	}
	request.Model, request.ServiceClass = cmp.Or(request.Model, r.Model), cmp.Or(request.ServiceClass, r.ServiceClass)
	if request.ID == "" {
		request.ID = r.Network.SaltKey.ID("relay", r.Network.Tenant, request.Model, placeOf(claim), string(claim.Value))
	}
	switch {
	case len(request.Commitments) > 0:
		return nil, errors.New("commitments: leave them out of the record, and pin them with --model")
	case len(r.Network.Pinned[request.Model]) == 0:
		return nil, fmt.Errorf("no version of the model %q is pinned with --model", request.Model)
	}
	if err := receipt.CheckID(request.ID); err != nil {
		return nil, err
	}
	return request, nil
}

func (s *session) passOn(ctx context.Context, claim *kgo.Record, result *client.Result) (ending, error) {
	m := message{Result: result.Result}
	if s.WithReceipts {
		m.Receipt, m.Inclusion = result.Receipt(), string(result.Inclusion)
	}
	if s.Webhook != nil {
		size, err := s.Webhook.deliver(ctx, claim, m, s.Log)
		return ending{resultBytes: size}, err
	}
	value, err := json.Marshal(m)
	if err != nil {
		return ending{}, err
	}
	if record := s.answerTo(claim, s.Results, result.ID, value); s.fits(record) {
		return ending{record, len(value)}, nil
	} else if s.fits(s.answerTo(onlyPlace(claim), s.Results, result.ID, value)) {
		return ending{}, errLongHeaders
	}
	return ending{}, fmt.Errorf("its result has %d bytes, and the topic %q takes %d: raise that topic's max.message.bytes, and let the relay describe its settings",
		len(value), s.Results, s.limit(s.Results))
}

// deadLetter only points to a record that is too large for the topic.
func (s *session) deadLetter(claim *kgo.Record, cause error) *kgo.Record {
	letterFor := func(kept *kgo.Record) *kgo.Record {
		letter := s.answerTo(kept, s.DeadLetters, placeOf(claim), kept.Value)
		letter.Headers = append(letter.Headers, kgo.RecordHeader{Key: errorHeader, Value: fmt.Appendf(nil, "%.2000s", cause)})
		return letter
	}
	if whole := letterFor(claim); s.fits(whole) {
		return whole
	}
	return letterFor(onlyPlace(claim))
}

// onlyPlace has an empty value, since a compacted topic takes a missing one for a deletion.
func onlyPlace(claim *kgo.Record) *kgo.Record {
	return &kgo.Record{Topic: claim.Topic, Partition: claim.Partition, Offset: claim.Offset, Value: []byte{}}
}

// answerTo keeps a claim's key and headers. If the claim has no key it gets spareKey, since a compacted topic needs one.
func (s *session) answerTo(claim *kgo.Record, topic, spareKey string, value []byte) *kgo.Record {
	answer := &kgo.Record{Topic: topic, Key: claim.Key, Value: value, Headers: append(sendersHeaders(claim),
		kgo.RecordHeader{Key: sourceHeader, Value: []byte(placeOf(claim))}, kgo.RecordHeader{Key: groupHeader, Value: []byte(s.origin())})}
	if answer.Key == nil {
		answer.Key = []byte(spareKey)
	}
	return answer
}

// sendersHeaders leaves out those of an earlier relay, since a dead letter may have been sent back to the claims.
func sendersHeaders(claim *kgo.Record) []kgo.RecordHeader {
	return slices.DeleteFunc(slices.Clone(claim.Headers), func(h kgo.RecordHeader) bool {
		return h.Key == sourceHeader || h.Key == groupHeader || h.Key == errorHeader
	})
}

func headerOf(record *kgo.Record, key string) string {
	if i := slices.IndexFunc(record.Headers, func(h kgo.RecordHeader) bool { return h.Key == key }); i >= 0 {
		return string(record.Headers[i].Value)
	}
	return ""
}

func placeOf(claim *kgo.Record) string {
	return fmt.Sprintf("%s/%d/%d", claim.Topic, claim.Partition, claim.Offset)
}

// parsePlace reports false unless the text is the place of a record in the topic.
func parsePlace(topic, text string) (partition int32, offset int64, ok bool) {
	numbers, ok := strings.CutPrefix(text, topic+"/")
	_, err := fmt.Sscanf(numbers, "%d/%d", &partition, &offset)
	return partition, offset, ok && err == nil
}
