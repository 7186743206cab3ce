// Package golden holds every release to what release 0.2.0 has stored. Its files may never change: add others for a new format.
//
// They are a log of six segments under a made-up seal: a twin, a switch, a stack, an erasure, an expiry, and a failure under a
// second master key. The thin copies are the same segments after that erasure and that expiry.
package golden

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
	"github.com/sliceproof/sliceproof/internal/storage/twin"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func read(format string, args ...any) []byte {
	return e2e.Must(os.ReadFile("testdata/" + fmt.Sprintf(format, args...)))
}

// A ledger is what is stored beside the segments.
type ledger struct {
	Ring    store.Keyring
	Files   map[string][]byte // by the model and the name
	Request store.Request
	Job     store.JobStatus
	Piece   []byte
}

// stored serves one to a vault.
type stored struct {
	store.Store
	held ledger
}

func (s *stored) Keyring(context.Context, store.Keyring) (store.Keyring, error) {
	return s.held.Ring, nil
}

func (s *stored) Piece(context.Context, string, store.Digest) ([]byte, error) {
	return s.held.Piece, nil
}

func (s *stored) File(_ context.Context, model store.Digest, name string) ([]byte, error) {
	return s.held.Files[fmt.Sprintf("%x/%s", model, name)], nil
}

func (s *stored) Follow(_ context.Context, f func(store.Change)) error {
	f(store.Change{Reset: true, Accepted: []store.Request{s.held.Request}, Jobs: &store.JobNews{Changed: []store.JobStatus{s.held.Job}}})
	return nil
}

func open(t *testing.T, ring string) *vault.Vault {
	var s stored
	e2e.Check(t, errors.Join(codec.Unmarshal(read("ledger"), &s.held), codec.Unmarshal(read("%s/keyring", ring), &s.held.Ring)))
	return vault.New(&s, vault.Given(pki.MasterKey{2}))
}

func TestOpenWorkAndWeights(t *testing.T) {
	ctx, v := t.Context(), open(t, "thin")
	listed := e2e.Must(store.Listing(ctx, v))
	r, job := listed.Accepted[0], listed.Jobs.Changed[0]
	line := e2e.Must(job.Requests(job.Pieces[0], e2e.Must(v.Piece(ctx, "acme", job.Pieces[0].Hash))))[0]
	got := fmt.Sprintf("%s %d %s; %s %s; %s",
		r.Header.Key.ID, r.Header.Fingerprint[31], r.Codes, line.Header.Key.ID, line.Codes, e2e.Must(v.File(ctx, store.Digest{}, store.ManifestFile)))
	if got != "open 7 its codes; noon/first a line's codes; weights" {
		t.Errorf("they are read as %q", got)
	}
}

func TestTheLog(t *testing.T) {
	for name, readable := range map[string]int{"whole": 9, "thin": 5} {
		t.Run(name, func(t *testing.T) {
			ctx, v, h := t.Context(), open(t, name), logtest.New()
			var parent store.Digest
			var notices []logproof.Notice
			for number := 1; number <= 6; number++ {
				data := read("%s/%d.seg", name, number)
				s := e2e.Must(store.ParseSegment(data))
				if again, _ := s.Encode(); s.Parent != parent || s.Leaves().Root() != s.Root || !bytes.Equal(again, data) {
					t.Errorf("segment %d does not fit its parent, its root or its bytes", number)
				}
				for _, record := range s.Notices {
					notices = append(notices, logproof.ParseNotice(record))
				}
				h.Segments, parent = append(h.Segments, s), store.SegmentHash(data)
			}
			if !reflect.DeepEqual(notices, []logproof.Notice{
				logproof.Switch{Since: 3, Model: receipt.Digest{4}, Name: "fraud", Tenants: []string{"acme"}},
				logproof.Erasure{Tenant: "rival"}, logproof.Expiry{Segment: 1, Retention: time.Hour},
			}) {
				t.Errorf("the notices are %+v", notices)
			}
			signer, cards := e2e.Must(note.NewSigner(string(read("log-signer")))), translog.StoredCards(v)
			v.Bodies = func(ctx context.Context, _ string, number uint64) (*body.Body, error) {
				return v.Open(ctx, h.Segments[number-1])
			}
			log := translog.New(h, v.Bodies, cards, func() []note.Signer { return []note.Signer{signer} })
			if !bytes.Equal(e2e.Must(log.Checkpoint(ctx, h.Size())), read("checkpoint")) {
				t.Error("the log has another checkpoint")
			}
			for _, s := range h.Segments {
				readable -= checkOutcomes(t, v, log, e2e.Must(v.Open(ctx, s)))
			}
			if readable != 0 {
				t.Errorf("%d outcomes more should be readable", readable)
			}
		})
	}
}

// checkOutcomes counts those that can be read. Each must have its old inclusion file, which covers every byte of its receipt.
func checkOutcomes(t *testing.T, v *vault.Vault, log *translog.Log, b *body.Body) (count int) {
	ctx, key, cards := t.Context(), e2e.Must(logproof.ParseKey(string(read("log-key")))), translog.StoredCards(v)
	if b.Twin() && !b.Expired() {
		e2e.Check(t, twin.Check(ctx, v.Keys, b, cards))
	}
	for _, tenant := range b.Tenants {
		rows, err := b.Rows(tenant)
		if !errors.Is(err, keyring.ErrErased) && !errors.Is(err, store.ErrExpired) {
			e2e.Check(t, err)
		}
		for _, row := range rows {
			h, file := row.Header, read("%d-%d.inclusion", b.Number, row.Index)
			if count++; !bytes.Equal(e2e.Must(log.Inclusion(ctx, b.Number, h.Key)), file) || !v.StoredAs(h.Key, b.Outcomes[row.Index].Header.Key) {
				t.Errorf("%v has another inclusion file, or another hash", h.Key)
			}
			if row.Failure != "" {
				_, err = e2e.Must(key.Open(file)).FailureOf(e2e.Must(cards(ctx, h.Model)))
			} else {
				_, err = key.VerifyReceipt(file, row.Receipt(e2e.Must(b.Tree(&row, e2e.Must(cards(ctx, h.Model))))).Bytes(), (*receipt.Digest)(&h.Fingerprint))
			}
			e2e.Check(t, err)
		}
	}
	return count
}
