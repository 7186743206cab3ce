package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	etcd "go.etcd.io/etcd/client/v3"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/archive"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

func (n *node) putChunk(ctx context.Context, data []byte) (builtin.None, error) {
	if !n.roomForWork() {
		return builtin.None{}, store.ErrFull
	}
	return builtin.None{}, replicate(ctx, n, stageCall, n.stage, staging{Data: data})
}

// linkPart names chunks that a majority hold, as finish does a segment.
func (n *node) linkPart(ctx context.Context, list builtin.PartList) (builtin.None, error) {
	return withQuorum(ctx, n, func(ctx context.Context, s *replica.Server) (none builtin.None, _ error) {
		for {
			epoch, err := s.Get(ctx, epochKey)
			if err != nil {
				return none, err
			}
			if err := replicate(ctx, n, holdCall, n.hold, list.Chunks); err != nil {
				return none, err
			}
			link, err := s.Txn(ctx).If(sameEpoch(epoch.Kvs)).Then(etcd.OpPut(partKey(list.Part), encode(list))).Commit()
			if err != nil || link.Succeeded {
				return none, err
			}
		}
	})
}

// listPart falls back on the archive's own list, since an outcome is of no use
// without its model's card. Only a quorum can say that there is no such part.
func (n *node) listPart(ctx context.Context, name builtin.PartName) ([]store.Digest, error) {
	reply, err := withQuorum(ctx, n, func(ctx context.Context, s *replica.Server) (*etcd.GetResponse, error) {
		return s.Get(ctx, partKey(name))
	})
	if err != nil {
		for _, list := range n.keeper.wanted().Parts {
			if list.Part == name {
				return list.Chunks, nil
			}
		}
		return nil, err
	}
	if len(reply.Kvs) == 0 {
		return nil, fmt.Errorf("%w: model %x has no %s", store.ErrNotFound, name.Model, name.Name)
	}
	list, _, err := decode[builtin.PartList](reply.Kvs...)
	return list.Chunks, err
}

func (n *node) getChunk(_ context.Context, hash store.Digest) ([]byte, error) {
	return n.archive.Get(archive.Item{Hash: hash})
}

func (n *node) note(ctx context.Context, note builtin.Note) ([]byte, error) {
	return withQuorum(ctx, n, func(ctx context.Context, s *replica.Server) ([]byte, error) {
		if len(note.Data) > 0 {
			_, err := s.Put(ctx, noteKey(note.Name), string(note.Data))
			return nil, err
		}
		reply, err := s.Get(ctx, noteKey(note.Name))
		if err != nil {
			return nil, err
		}
		if len(reply.Kvs) == 0 {
			return nil, store.ErrNotFound
		}
		return reply.Kvs[0].Value, nil
	})
}

// catalog makes an update, if there is one, and returns the catalog just after it.
func (n *node) catalog(ctx context.Context, u builtin.CatalogUpdate) (store.Catalog, error) {
	ops := []etcd.Op{etcd.OpGet(publishedPrefix, etcd.WithPrefix()), etcd.OpGet(activePrefix, etcd.WithPrefix())}
	var conditions []etcd.Cmp
	published := publishedKey(u.Name, u.Model)
	switch {
	case u.Switch != "":
		conditions = append(conditions, etcd.Compare(etcd.CreateRevision(published), ">", 0))
		ops = slices.Insert(ops, 0, once(switchPrefix+u.Switch, encode(u), etcd.OpPut(activePrefix+u.Name, encode(u.Model))))
	case u.Name != "":
		ops = slices.Insert(ops, 0, once(published, encode(u)))
	}
	return withQuorum(ctx, n, func(ctx context.Context, s *replica.Server) (store.Catalog, error) {
		reply, err := s.Txn(ctx).If(conditions...).Then(ops...).Commit()
		if err != nil {
			return store.Catalog{}, err
		}
		if !reply.Succeeded {
			return store.Catalog{}, fmt.Errorf("%w: %x has not been published as %q", store.ErrNotFound, u.Model, u.Name)
		}
		return parseCatalog(found(reply.Responses[len(ops)-2]), found(reply.Responses[len(ops)-1]))
	})
}

// once puts a key and does the other operations, unless the key is there.
func once(key, value string, others ...etcd.Op) etcd.Op {
	return etcd.OpTxn([]etcd.Cmp{absent(key)}, append(others, etcd.OpPut(key, value)), nil)
}

func parseCatalog(published, active []*mvccpb.KeyValue) (store.Catalog, error) {
	c := store.Catalog{Published: map[string][]store.Digest{}, Active: map[string]store.Version{}}
	slices.SortFunc(published, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.CreateRevision, b.CreateRevision) })
	updates, err := decodeAll[builtin.CatalogUpdate](published)
	if err != nil {
		return c, err
	}
	for _, u := range updates {
		c.Published[u.Name] = append(c.Published[u.Name], u.Model)
	}
	for _, kv := range active {
		model, since, err := decode[store.Digest](kv)
		if err != nil {
			return c, err
		}
		c.Active[strings.TrimPrefix(string(kv.Key), activePrefix)] = store.Version{Model: model, Since: since}
	}
	return c, nil
}
