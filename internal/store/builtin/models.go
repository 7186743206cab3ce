package builtin

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/store"
)

func (c *Client) PutPart(ctx context.Context, model store.Digest, name string, data []byte) error {
	list := PartList{Part: store.PartName{Model: model, Name: name}}
	for chunk := range slices.Chunk(data, MaxChunk) {
		if _, err := ask(ctx, c, PutChunkCall, &chunk, bulky); err != nil {
			return err
		}
		list.Chunks = append(list.Chunks, sha256.Sum256(chunk))
	}
	_, err := ask(ctx, c, LinkPartCall, &list, 2*bulky)
	return err
}

func (c *Client) Part(ctx context.Context, model store.Digest, name string) ([]byte, error) {
	chunks, err := ask(ctx, c, ListPartCall, &store.PartName{Model: model, Name: name}, quick)
	if err != nil {
		return nil, err
	}
	var data []byte
	if n := len(*chunks); n > 1 {
		data = make([]byte, 0, n*MaxChunk)
	}
	for _, hash := range *chunks {
		chunk, err := c.Chunk(ctx, hash)
		if err != nil {
			return nil, err
		}
		data = append(data, chunk...)
	}
	return data, nil
}

// Chunk returns one piece of a part.
func (c *Client) Chunk(ctx context.Context, hash store.Digest) ([]byte, error) {
	chunk, err := ask(ctx, c, GetChunkCall, &hash, bulky)
	if err != nil {
		return nil, err
	}
	return *chunk, nil
}

func (c *Client) PutNote(ctx context.Context, model store.Digest, name string, data []byte) error {
	_, err := ask(ctx, c, NoteCall, &Note{store.PartName{Model: model, Name: name}, data}, quick)
	return err
}

func (c *Client) Note(ctx context.Context, model store.Digest, name string) ([]byte, error) {
	data, err := ask(ctx, c, NoteCall, &Note{Name: store.PartName{Model: model, Name: name}}, quick)
	if err != nil {
		return nil, err
	}
	return *data, nil
}

func (c *Client) Publish(ctx context.Context, name string, model store.Digest) error {
	_, err := ask(ctx, c, CatalogCall, &CatalogUpdate{Name: name, Model: model}, quick)
	return err
}

func (c *Client) Activate(ctx context.Context, name string, model store.Digest, nonce string) error {
	id := store.SwitchID(name, model, nonce)
	_, err := ask(ctx, c, CatalogCall, &CatalogUpdate{Name: name, Model: model, Switch: fmt.Sprintf("%x", id[:16])}, quick)
	return err
}

func (c *Client) Catalog(ctx context.Context) (*store.Catalog, error) {
	return ask(ctx, c, CatalogCall, &CatalogUpdate{}, quick)
}
