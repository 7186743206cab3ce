package node_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/store"
)

// patience bounds a wait for something that must happen. It is not a measure of speed.
const patience = 5 * time.Minute

func testContext(t testing.TB) context.Context {
	if _, benchmark := t.(*testing.B); benchmark {
		return t.Context()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 4*patience)
	t.Cleanup(cancel)
	return ctx
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// activate publishes a model under the name "fraud", and switches to it.
func activate(ctx context.Context, c *store.Client, label string) store.Version {
	model := sha256.Sum256([]byte(label))
	check(c.PutPart(ctx, model, "card", []byte(label)))
	check(c.Publish(ctx, "fraud", model))
	check(c.Activate(ctx, "fraud", model))
	return must(c.Catalog(ctx)).Active["fraud"]
}

func request(id any, v store.Version) store.Request {
	key := store.Key{Tenant: "insurer-01", ID: fmt.Sprint("claim-", id)}
	fingerprint := sha256.Sum256([]byte(key.ID))
	return store.Request{
		Header: store.Header{Key: key, ModelName: "fraud", Model: v.Model, InputCommitment: sha256.Sum256(fingerprint[:]), Fingerprint: fingerprint},
		Codes:  []byte(key.ID), Accepted: time.Now(),
	}
}

func results(payload string, requests ...store.Request) store.Finish {
	f := store.Finish{Payload: []byte(payload)}
	for row, r := range requests {
		f.Outcomes = append(f.Outcomes, store.Outcome{Header: r.Header, Row: row})
	}
	return f
}
