package builtin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
)

func (c *Client) PutFile(ctx context.Context, model store.Digest, name string, data []byte) error {
	list := FileBlobs{File: store.ModelKey{Model: model, Name: name}}
	for blob := range slices.Chunk(data, MaxBlob) {
		if _, err := ask(ctx, c, PutBlobCall, &blob, bulky); err != nil {
			return err
		}
		list.Blobs = append(list.Blobs, sha256.Sum256(blob))
	}
	_, err := ask(ctx, c, LinkFileCall, &list, 2*bulky)
	return err
}

func (c *Client) File(ctx context.Context, model store.Digest, name string) ([]byte, error) {
	blobs, err := ask(ctx, c, ListFileCall, &store.ModelKey{Model: model, Name: name}, quick)
	if err != nil {
		return nil, err
	}
	var data []byte
	if n := len(*blobs); n > 1 {
		data = make([]byte, 0, n*MaxBlob)
	}
	for _, hash := range *blobs {
		blob, err := c.Blob(ctx, hash)
		if err != nil {
			return nil, err
		}
		data = append(data, blob...)
	}
	return data, nil
}

func (c *Client) HasFiles(ctx context.Context, model store.Digest, life store.Life) (bool, error) {
	var unanswered error
	has := func(name string) bool {
		blobs, err := ask(ctx, c, ListFileCall, &store.ModelKey{Model: model, Name: name}, quick)
		if err != nil && !errors.Is(err, store.ErrNotFound) {
			unanswered = err
		}
		return err == nil && !c.HasLost(ctx, *blobs...)
	}
	complete, err := modelfile.Complete(life, has, func(name string) ([]byte, error) { return c.File(ctx, model, name) })
	return complete, cmp.Or(unanswered, err)
}

// LostBlobsCall returns those that no store has.
var LostBlobsCall = call[[]store.Digest, []store.Digest]("lost-blobs", 1<<20, 1<<20)

// HasLost reports whether every store says that it lacks one of some blobs or pieces. It is false if that can't be found out soon.
func (c *Client) HasLost(ctx context.Context, hashes ...store.Digest) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	stores := c.credentials.Stores()
	lost, err := LostBlobsCall.Call(ctx, c.fence, stores[int(c.preferred.Load())%len(stores)], &hashes)
	return err == nil && len(*lost) > 0
}

// Blob returns one piece of a file.
func (c *Client) Blob(ctx context.Context, hash store.Digest) ([]byte, error) {
	return value(ask(ctx, c, GetBlobCall, &hash, c.readPatience()))
}

func (c *Client) PutCached(ctx context.Context, model store.Digest, name string, data []byte) error {
	_, err := ask(ctx, c, CachedCall, &CachedValue{store.ModelKey{Model: model, Name: name}, data}, quick)
	return err
}

func (c *Client) Cached(ctx context.Context, model store.Digest, name string) ([]byte, error) {
	return value(ask(ctx, c, CachedCall, &CachedValue{Name: store.ModelKey{Model: model, Name: name}}, quick))
}

func (c *Client) Publish(ctx context.Context, name string, model store.Digest) error {
	_, err := ask(ctx, c, CatalogCall, &CatalogUpdate{Name: name, Model: model}, quick)
	return err
}

func (c *Client) Activate(ctx context.Context, s store.Switch) error {
	id := s.ID()
	update := &CatalogUpdate{Name: s.Name, Model: s.Model, Switch: fmt.Sprintf("%x", id[:16]), After: &s.After, Target: s.Target, Tenants: s.Tenants}
	_, err := ask(ctx, c, CatalogCall, update, quick)
	return err
}

func (c *Client) Catalog(ctx context.Context) (*store.Catalog, error) {
	return ask(ctx, c, CatalogCall, &CatalogUpdate{}, quick)
}

func (c *Client) ChangeLife(ctx context.Context, change store.LifeChange) error {
	_, err := ask(ctx, c, LifeCall, &change, quick)
	return err
}
