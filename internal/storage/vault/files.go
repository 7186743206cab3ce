package vault

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// encryptedFile begins a model's file that is encrypted. Release 0.1.0 encrypted none.
const encryptedFile = "sliceproof encrypted file\n"

// IsEncrypted reports whether a model's file is, given its stored bytes.
func IsEncrypted(stored []byte) bool { return bytes.HasPrefix(stored, []byte(encryptedFile)) }

// public says which of a model's files stay in the clear. The card and the names are published, and the stores read the list of the pieces.
func public(name string) bool {
	return name == store.CardFile || name == store.ONNXFile || strings.HasPrefix(name, store.NameFile(""))
}

func fileKey(ring *keyring.Ring, generation uint32, model store.Digest, name string) keyring.Key {
	key, _ := ring.Generation(generation) // the caller knows that the ring has it
	return key.Derive("file", append(model[:], name...))
}

// NamePiece gives a piece of a model's file a keyed hash, which confirms no guess at its weights.
func (v *Vault) NamePiece(ctx context.Context, piece []byte) (store.Digest, error) {
	ring, err := v.WritingRing(ctx)
	if err != nil {
		return store.Digest{}, err
	}
	key, err := ring.Generation(ring.Current())
	return key.Derive("piece's name", piece), err
}

func (v *Vault) PutFile(ctx context.Context, model store.Digest, name string, data []byte) error {
	if !public(name) {
		ring, err := v.WritingRing(ctx)
		if err != nil {
			return err
		}
		prefix := binary.LittleEndian.AppendUint32([]byte(encryptedFile), ring.Current())
		data = append(prefix, fileKey(ring, ring.Current(), model, name).Encrypt(data)...)
	}
	return v.Store.PutFile(ctx, model, name, data)
}

func (v *Vault) File(ctx context.Context, model store.Digest, name string) ([]byte, error) {
	data, err := v.Store.File(ctx, model, name)
	ciphertext, encrypted := bytes.CutPrefix(data, []byte(encryptedFile))
	if err != nil || !encrypted {
		return data, err
	}
	var generation uint32
	n, _ := binary.Decode(ciphertext, binary.LittleEndian, &generation) // a file that is too short fails below
	ring, err := v.RingWith(ctx, generation)
	if err != nil {
		return nil, err
	}
	if data, err = fileKey(ring, generation, model, name).Decrypt(ciphertext[n:]); err != nil {
		return nil, fmt.Errorf("the file %s of version %x: %w", name, model, err)
	}
	return data, nil
}
