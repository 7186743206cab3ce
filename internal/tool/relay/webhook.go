package relay

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/internal/base/process"
)

const (
	callsAtOnce  = 64
	callTime     = 30 * time.Second
	longestPause = time.Minute
	// leastSecret is the length in bytes that Standard Webhooks asks for, as base64.
	leastSecret = 24 / 3 * 4
)

// errRefused is a receiver's answer about one result.
var errRefused = errors.New("the webhook refused its result")

// A Webhook posts results as Standard Webhooks says. It is safe for concurrent use.
type Webhook struct {
	address    string
	signer     *webhooks.Webhook
	client     *http.Client
	calls      *semaphore.Weighted
	complaints rate.Sometimes
}

// NewWebhook takes a secret such as whsec_MfKQ….
func NewWebhook(address, secret string) (*Webhook, error) {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || u.Scheme != "https" && !(u.Scheme == "http" && isLoopback(u.Hostname())) {
		return nil, errors.New("the webhook must be an https URL, unless it is on loopback")
	}
	signer, err := webhooks.NewWebhook(secret)
	if err != nil || len(bytes.TrimPrefix([]byte(secret), []byte("whsec_"))) < leastSecret {
		return nil, errors.New("the webhook's secret must be whsec_ and at least 24 random bytes in base64")
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = callsAtOnce
	return &Webhook{
		address: address, signer: signer, calls: semaphore.NewWeighted(callsAtOnce), complaints: rate.Sometimes{Interval: complainEvery},
		client: &http.Client{Transport: transport, Timeout: callTime, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
	}, nil
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// A source tells a receiver which record a result is for. Keys and values may be any bytes, so JSON has them in base64.
type source struct {
	Place   string        `json:"source"`
	Key     []byte        `json:"key"`
	Headers []eventHeader `json:"headers"`
}

type eventHeader struct {
	Key   string `json:"key"`
	Value []byte `json:"value"`
}

// deliver returns the size of the event, once the receiver has taken it, or has answered in a way that no later call would change.
func (w *Webhook) deliver(ctx context.Context, claim *kgo.Record, m message, log *slog.Logger) (int, error) {
	from := source{Place: placeOf(claim), Key: claim.Key, Headers: []eventHeader{}}
	for _, header := range sendersHeaders(claim) {
		from.Headers = append(from.Headers, eventHeader(header))
	}
	body, err := json.Marshal(map[string]any{"type": "claim.scored", "timestamp": time.Now().UTC(), "data": m, "record": from})
	if err != nil {
		return 0, err
	}
	// A message's ID may have no full stop, and a request's may.
	id := fmt.Sprintf("msg_%.16x", sha256.Sum256(fmt.Appendf(nil, "%q %q %v", m.Tenant, m.ID, m.InputCommitment)))
	return len(body), w.insist(ctx, id, body, log)
}

// insist keeps its turn through its pauses, so a receiver that is down is not flooded.
func (w *Webhook) insist(ctx context.Context, id string, body []byte, log *slog.Logger) error {
	if err := w.calls.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.calls.Release(1)
	for pause := 100 * time.Millisecond; ; pause = min(2*pause, longestPause) {
		status, asked, err := w.post(ctx, id, body)
		switch {
		case err != nil, status >= 500, status == http.StatusTooManyRequests, status == http.StatusRequestTimeout:
		case status/100 == 2:
			return nil
		case status == http.StatusUnprocessableEntity:
			return fmt.Errorf("%w, with %d", errRefused, status)
		default: // as a wrong secret or address would for every result
			return fmt.Errorf("the webhook answered %d %s", status, http.StatusText(status))
		}
		if !process.Sleep(ctx, min(max(asked, pause/2+rand.N(pause/2)), longestPause)) {
			return ctx.Err()
		}
		w.complaints.Do(func() { log.Warn("waiting for the webhook", "status", status, "error", err) })
	}
}

// post also returns the pause that the receiver asks for.
func (w *Webhook) post(ctx context.Context, id string, body []byte) (status int, pause time.Duration, _ error) {
	now := time.Now()
	signature, unsigned := w.signer.Sign(id, now, body)
	call, err := http.NewRequestWithContext(ctx, http.MethodPost, w.address, bytes.NewReader(body))
	if err = errors.Join(unsigned, err); err != nil {
		return 0, 0, err
	}
	call.Header.Set("Content-Type", "application/json")
	call.Header.Set(webhooks.HeaderWebhookID, id)
	call.Header.Set(webhooks.HeaderWebhookTimestamp, fmt.Sprint(now.Unix()))
	call.Header.Set(webhooks.HeaderWebhookSignature, signature)
	answer, err := w.client.Do(call)
	if err != nil {
		return 0, 0, errors.Unwrap(err) // without the address, which may hold a secret
	}
	defer answer.Body.Close()
	io.CopyN(io.Discard, answer.Body, 64<<10) // so that the connection can be used again
	seconds, _ := strconv.ParseUint(answer.Header.Get("Retry-After"), 10, 16)
	return answer.StatusCode, time.Duration(seconds) * time.Second, nil
}
