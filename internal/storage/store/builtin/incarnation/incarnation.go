// Package incarnation says which history of which cluster a store's disk belongs to, and keeps
// stores of different histories from working together.
//
// It promises that a call between stores is answered only within one incarnation. Package recovery decides which
// incarnation counts. It imports packages store, builtin, recovery, checksummed, durable, rpc and cluster.
package incarnation

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/http"
	"path/filepath"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

// A Record is an incarnation as it is kept on disk.
type Record struct {
	Cluster string
	recovery.Incarnation
	// Start is the head from which the incarnation went on. The log of outcomes never falls below it.
	Start store.Head
	// TookPart says which stores were in the recovery that began it. Nothing that one of them has may be given up.
	TookPart [recovery.MaxStores]bool
}

// First returns the incarnation in which a cluster is founded.
func First(cluster string) Record {
	r := Record{Cluster: cluster}
	r.Incarnation = recovery.Incarnation{Counter: 1, Value: r.ID() | 1}
	return r
}

// ID is a short name for the cluster and its incarnation together.
func (r Record) ID() uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %d %d", r.Cluster, r.Counter, r.Value))
	return binary.BigEndian.Uint64(sum[:])
}

// FileName is the name of the record in a store's data folder.
const FileName = "incarnation"

// Load reads the record in a folder.
func Load(dir string) (Record, error) {
	var r Record
	err := checksummed.Load(filepath.Join(dir, FileName), &r)
	return r, err
}

// Save replaces the record in a folder.
func (r Record) Save(dir string) error { return checksummed.Save(filepath.Join(dir, FileName), r) }

// Public is the incarnation as the stores' clients know it.
func (r Record) Public() store.Incarnation { return store.Incarnation{Counter: r.Counter, ID: r.ID()} }

// Stamp is the value of builtin.IncarnationHeader.
func (r Record) Stamp() string { return builtin.Stamp(r.Public()) }

// A Dialer stamps each call with the caller's incarnation.
type Dialer struct {
	rpc.Dialer
	Current func() Record
}

func (d Dialer) Client(to cluster.Peer) *http.Client {
	client := d.Dialer.Client(to)
	client.Transport = stamper{client.Transport, d.Current}
	return client
}

type stamper struct {
	next    http.RoundTripper
	current func() Record
}

func (s stamper) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(builtin.IncarnationHeader, s.current().Stamp())
	return s.next.RoundTrip(r)
}

// Guard lets h answer only while current returns no error, and a store only if its call has the same
// stamp. The answer is stamped too, so that a gateway can tell which history it is from. A client that last met
// another incarnation is answered only if confirm succeeds.
func Guard(
	h http.Handler, current func() (Record, error), confirm func(_ context.Context, in recovery.Incarnation, lastMet uint64) error,
) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		record, err := current()
		theirs := r.Header.Get(builtin.IncarnationHeader)
		if err == nil && rpc.Caller(r).Role == cluster.Store && theirs != record.Stamp() {
			err = fmt.Errorf("the call is from incarnation %s, and this store is in %s", theirs, record.Stamp())
		}
		if lastMet, absent := builtin.ParseStamp(r.Header.Get(builtin.LastMetHeader)); err == nil && absent == nil && lastMet != record.Public() {
			err = confirm(r.Context(), record.Incarnation, lastMet.Counter)
		}
		if err != nil {
			rpc.Refuse(w, err)
			return
		}
		w.Header().Set(builtin.IncarnationHeader, record.Stamp())
		h.ServeHTTP(w, r)
	})
}
