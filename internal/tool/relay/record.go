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
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/tool/csvinput"
	"github.com/sliceproof/sliceproof/receipt"
)

// These are the headers that the relay adds to those of a claim's record.
const sourceHeader, errorHeader = "sliceproof-source", "sliceproof-error"

// maxDeadLetter leaves room for those headers in a topic with Kafka's default limit. A larger record is only pointed to, or it would stop the relay.
const maxDeadLetter = 900 << 10

// ownFaults are the errors that concern one claim, and that no later attempt would mend.
var ownFaults = []error{
	&client.Error{Status: http.StatusBadRequest}, &client.Error{Status: http.StatusRequestEntityTooLarge}, client.ErrConflict, client.ErrFailed, errRefused,
}

// A message is what a topic or a webhook gets of a result.
type message struct {
	receipt.Result
	Receipt   []byte `json:"receipt,omitempty"`
	Inclusion string `json:"inclusion,omitempty"`
}

// settle returns the record to write for a claim, or nil if the webhook has taken its result.
func (r *Relay) settle(ctx context.Context, network *client.Client, claim *kgo.Record) (*kgo.Record, error) {
	request, err := r.requestIn(claim)
	if err != nil {
		return r.deadLetter(claim, err), nil
	}
	var outcome *kgo.Record
	result, err := r.score(ctx, network, request)
	if err == nil {
		outcome, err = r.passOn(ctx, claim, result)
	}
	// What a gateway has answered falsely says nothing of the claim.
	if !errors.Is(err, client.ErrUnverified) && slices.ContainsFunc(ownFaults, func(fault error) bool { return errors.Is(err, fault) }) {
		return r.deadLetter(claim, fmt.Errorf("%s: %w", request.ID, err)), nil
	}
	return outcome, err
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
	return request, nil
}

// score waits out an outage of any length, since Kafka keeps the claims meanwhile.
func (r *Relay) score(ctx context.Context, network *client.Client, request *receipt.Request) (*client.Result, error) {
	for {
		result, err := network.Score(ctx, request)
		if !errors.Is(err, client.ErrUnreachable) || !process.Sleep(ctx, time.Second) {
			return result, err
		}
		r.complaints.Do(func() { r.Log.Warn("waiting for the cluster", "error", err) })
	}
}

func (r *Relay) passOn(ctx context.Context, claim *kgo.Record, result *client.Result) (*kgo.Record, error) {
	m := message{Result: result.Result}
	if r.WithReceipts {
		m.Receipt, m.Inclusion = result.Receipt(), string(result.Inclusion)
	}
	if r.Webhook != nil {
		return nil, r.Webhook.deliver(ctx, m, r.Log)
	}
	outcome := answerTo(claim, r.Results)
	if outcome.Key == nil {
		outcome.Key = []byte(result.ID)
	}
	var err error
	outcome.Value, err = json.Marshal(m)
	return outcome, err
}

func (r *Relay) deadLetter(claim *kgo.Record, cause error) *kgo.Record {
	kept, size := *claim, len(claim.Key)+len(claim.Value)
	for _, header := range claim.Headers {
		size += len(header.Key) + len(header.Value)
	}
	if size > maxDeadLetter {
		kept.Key, kept.Value, kept.Headers = nil, nil, nil
	}
	letter := answerTo(&kept, r.DeadLetters)
	letter.Value, letter.Headers = kept.Value, append(letter.Headers, kgo.RecordHeader{Key: errorHeader, Value: fmt.Appendf(nil, "%.2000s", cause)})
	return letter
}

// answerTo keeps a claim's key and headers. Those of an earlier relay go, since a dead letter may have been sent back to the claims.
func answerTo(claim *kgo.Record, topic string) *kgo.Record {
	headers := slices.DeleteFunc(slices.Clone(claim.Headers), func(h kgo.RecordHeader) bool { return h.Key == sourceHeader || h.Key == errorHeader })
	return &kgo.Record{Topic: topic, Key: claim.Key, Headers: append(headers, kgo.RecordHeader{Key: sourceHeader, Value: []byte(placeOf(claim))})}
}

func placeOf(claim *kgo.Record) string {
	return fmt.Sprintf("%s/%d/%d", claim.Topic, claim.Partition, claim.Offset)
}
