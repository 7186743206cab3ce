// Package witness has checkpoints cosigned, by c2sp.org/tlog-witness.
//
// It promises to return only a cosignature that verifies, and to call nothing but the witness's own address. It imports only logproof.
package witness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// A Witness is safe for concurrent use.
type Witness struct {
	URL string
	Key logproof.WitnessKey

	size atomic.Uint64 // of the last checkpoint that it is known to have
}

// A Prover returns the proof that one size of the log extends another, a hash on each line.
type Prover func(ctx context.Context, from, to uint64) ([]byte, error)

// ErrAhead means that the witness has cosigned a larger checkpoint, as it may have for another gateway.
var ErrAhead = errors.New("it has cosigned a larger checkpoint of this origin")

// Cosign returns the line to add to a signed checkpoint.
func (w *Witness) Cosign(ctx context.Context, c logproof.Checkpoint, signed []byte, prove Prover) ([]byte, error) {
	for conflicts := 0; ; conflicts++ {
		old := min(w.size.Load(), uint64(c.Size))
		proof, err := prove(ctx, old, uint64(c.Size))
		if err != nil {
			return nil, err
		}
		status, answer, err := w.post(ctx, fmt.Appendf(nil, "old %d\n%s\n%s", old, proof, signed))
		size, badSize := strconv.ParseUint(strings.TrimSpace(string(answer)), 10, 63)
		switch {
		case err != nil:
			return nil, err
		case status == http.StatusOK:
			w.size.Store(uint64(c.Size))
			line, _, err := w.Key.Cosignature(slices.Concat(signed, answer))
			return line, err
		case status == http.StatusConflict && badSize == nil && size > uint64(c.Size):
			return nil, ErrAhead
		// Witnesses that follow the first version of the standard answer 409 to another root of the same size. Later ones answer 422.
		case status == http.StatusUnprocessableEntity, status == http.StatusConflict && old == uint64(c.Size) && (badSize != nil || size == old):
			return nil, errors.New("it has cosigned another history of this origin")
		case status == http.StatusConflict && badSize == nil && conflicts < 3:
			w.size.Store(size)
		case status == http.StatusNotFound, status == http.StatusForbidden:
			return nil, fmt.Errorf("its operator has yet to enrol the origin %s with the log's present key", c.Origin)
		default:
			return nil, fmt.Errorf("it answered %d %s", status, http.StatusText(status))
		}
	}
}

var client = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

func (w *Witness) post(ctx context.Context, body []byte) (status int, answer []byte, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.URL+"/add-checkpoint", bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	answer, err = io.ReadAll(io.LimitReader(response.Body, 64<<10))
	return response.StatusCode, answer, err
}
