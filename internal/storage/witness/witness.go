// Package witness has checkpoints cosigned, by c2sp.org/tlog-witness, and checks the cosignatures.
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
	"time"

	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// A Key verifies one witness's cosignatures (c2sp.org/tlog-cosignature).
type Key struct{ note.Verifier }

// UnmarshalText reads a verifier key.
func (k *Key) UnmarshalText(text []byte) (err error) {
	if k.Verifier, err = cosignature.NewVerifierForCosignatureV1(string(bytes.TrimSpace(text))); err != nil {
		return errors.New("must be a witness's verifier key, as in NAME+HASH+KEY")
	}
	return nil
}

// Cosignature returns the witness's line of a signed checkpoint, if it has one that verifies.
func (k Key) Cosignature(signed []byte) ([]byte, error) {
	s, err := k.signature(signed)
	if err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, "— %s %s\n", s.Name, s.Base64), nil
}

// CosignedSince requires a cosignature that is no older than a time. An older one may be of a log that has grown since.
func (k Key) CosignedSince(signed []byte, since time.Time) error {
	s, err := k.signature(signed)
	if err != nil {
		return err
	}
	if at, _ := cosignature.CoSigV1Timestamp(s); at.Before(since) { // one that verifies has a time
		return fmt.Errorf("the witness %s cosigned the checkpoint at %s, and the log may have grown since", k.Name(), at.UTC().Format(time.RFC3339))
	}
	return nil
}

func (k Key) signature(signed []byte) (note.Signature, error) {
	n, err := note.Open(signed, note.VerifierList(k.Verifier))
	if err != nil {
		return note.Signature{}, fmt.Errorf("the witness %s has not cosigned the checkpoint with that key", k.Name())
	}
	return n.Sigs[0], nil
}

// A Witness is safe for concurrent use.
type Witness struct {
	URL string
	Key Key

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
			return w.Key.Cosignature(slices.Concat(signed, answer))
		case status == http.StatusConflict && badSize == nil && size > uint64(c.Size):
			return nil, ErrAhead
		case status == http.StatusConflict && badSize == nil && conflicts < 3:
			w.size.Store(size)
		case status == http.StatusNotFound, status == http.StatusForbidden:
			return nil, fmt.Errorf("its operator has yet to enrol the origin %s with the log's present key", c.Origin)
		case status == http.StatusUnprocessableEntity:
			return nil, errors.New("it has cosigned another history of this origin")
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
