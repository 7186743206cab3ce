package store

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
)

// PutPart stores one of a model's files, such as "onnx" or "card", as durably as
// a result. It replaces any part of that name.
func (c *Client) PutPart(ctx context.Context, model Digest, name string, data []byte) error {
	list := PartList{Part: PartName{model, name}}
	for chunk := range slices.Chunk(data, MaxChunk) {
		if _, err := ask(ctx, c, PutChunkCall, &chunk, bulky); err != nil {
			return err
		}
		list.Chunks = append(list.Chunks, sha256.Sum256(chunk))
	}
	_, err := ask(ctx, c, LinkPartCall, &list, 2*bulky)
	return err
}

// Part returns what PutPart stored, or ErrNotFound. From a store with no quorum, a
// part that has been replaced may come as it was before.
func (c *Client) Part(ctx context.Context, model Digest, name string) ([]byte, error) {
	chunks, err := ask(ctx, c, ListPartCall, &PartName{model, name}, quick)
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
func (c *Client) Chunk(ctx context.Context, hash Digest) ([]byte, error) {
	chunk, err := ask(ctx, c, GetChunkCall, &hash, bulky)
	if err != nil {
		return nil, err
	}
	return *chunk, nil
}

// PutNote replaces a small value about a model. It is for what changes often and can be
// made again: unlike a part it leaves nothing behind, and no archive has it.
func (c *Client) PutNote(ctx context.Context, model Digest, name string, data []byte) error {
	_, err := ask(ctx, c, NoteCall, &Note{PartName{model, name}, data}, quick)
	return err
}

// Note returns what PutNote stored, or ErrNotFound.
func (c *Client) Note(ctx context.Context, model Digest, name string) ([]byte, error) {
	data, err := ask(ctx, c, NoteCall, &Note{Name: PartName{model, name}}, quick)
	if err != nil {
		return nil, err
	}
	return *data, nil
}

// Publish lists a model under a name, which lets it be activated. Call it once
// the model's parts are stored and it is known to be provable.
func (c *Client) Publish(ctx context.Context, name string, model Digest) error {
	_, err := ask(ctx, c, CatalogCall, &CatalogUpdate{Name: name, Model: model}, quick)
	return err
}

// Activate makes a published model the name's active version, or returns
// ErrNotFound. Once it has returned nil, Accept refuses the version before.
func (c *Client) Activate(ctx context.Context, name string, model Digest) error {
	return c.ActivateOnce(ctx, name, model, rand.Text())
}

// ActivateOnce is Activate for a switch that its author may send through several
// gateways. Of all the calls with the same arguments, only the first has an effect.
func (c *Client) ActivateOnce(ctx context.Context, name string, model Digest, nonce string) error {
	id := sha256.Sum256(fmt.Appendf(nil, "%q %x %q", name, model, nonce))
	_, err := ask(ctx, c, CatalogCall, &CatalogUpdate{Name: name, Model: model, Switch: fmt.Sprintf("%x", id[:16])}, quick)
	return err
}

// Catalog returns the published and the active models. A gateway may keep it for
// as long as it likes for the requests that it accepts, since Accept checks the
// version, but should read it afresh before it refuses one.
func (c *Client) Catalog(ctx context.Context) (*Catalog, error) {
	return ask(ctx, c, CatalogCall, &CatalogUpdate{}, quick)
}
