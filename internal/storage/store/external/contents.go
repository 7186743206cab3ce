package external

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/postgres"
)

// This file is the database and the bucket as a backup reads them.

// A Reader is a store.Ledger and its store.Blobs. Contents must not be called beside another of its methods.
type Reader struct {
	store *Store
	// parts says where Contents found each blob of a model's file. The bucket keeps those whole, under their names.
	parts map[store.Digest]filePart
	// hashed has the blobs of each file that has been read, and the serial number of its model's life before that.
	hashed map[store.ModelKey]hashedFile
	mu     sync.Mutex // for Get's changes to that
}

type hashedFile struct {
	blobs  []store.Digest
	serial uint64
}

type filePart struct {
	file  store.ModelKey
	index int
}

// NewReader makes no call.
func NewReader(s *Store) *Reader { return &Reader{store: s, hashed: map[store.ModelKey]hashedFile{}} }

// Contents reads one snapshot, which holds up no other transaction. It reads every model's files too, for their hashes.
// If a version is retired meanwhile it starts again, since it may have missed those.
//
// The files come first, since the snapshot's pieces must be copied before their jobs end. Only new ones are read after it.
func (r *Reader) Contents(ctx context.Context) (*store.Contents, error) {
	for {
		earlier, err := r.catalog(ctx)
		if err != nil {
			return nil, err
		}
		if err := r.addFiles(ctx, &store.Contents{Catalog: *earlier}); errors.Is(err, store.ErrUnavailable) {
			return nil, err
		}
		c, err := r.readLedger(ctx)
		if err != nil {
			return nil, err
		}
		unread := r.addFiles(ctx, c)
		later, err := r.catalog(ctx)
		if err != nil {
			return nil, cmp.Or(unread, err)
		}
		if maps.EqualFunc(c.Catalog.Lives, later.Lives, func(a, b store.Life) bool { return a.Floor == b.Floor }) {
			return c, unread
		}
	}
}

func (r *Reader) catalog(ctx context.Context) (c *store.Catalog, _ error) {
	err := patiently(ctx, func(ctx context.Context) (err error) { c, err = r.store.Catalog(ctx); return err })
	return c, err
}

func (r *Reader) readLedger(ctx context.Context) (*store.Contents, error) {
	const patience = 10 * time.Minute // for as many open requests as the scheduler takes
	if err := patiently(ctx, func(ctx context.Context) error { _, err := r.store.Committed(ctx); return err }); err != nil {
		return nil, err
	}
	reading, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if _, err := r.store.Keyring(reading, store.Keyring{}); err != nil { // so the database has any that only the bucket had
		return nil, err
	}
	c, err := r.store.readContents(reading)
	if err != nil {
		return nil, store.Unavailable(postgres.Explain(err))
	}
	return c, nil
}

func (r *Reader) addFiles(ctx context.Context, c *store.Contents) error {
	r.parts = map[store.Digest]filePart{}
	for object, err := range r.store.bucket.List(ctx, blobs.ModelFolder, "") {
		if err != nil {
			return store.Unavailable(err)
		}
		list := store.FileBlobs{File: blobs.FileOf(object)}
		if blobs.FileName(list.File.Model, list.File.Name) != object || c.Catalog.Lives[list.File.Model].Drops(list.File.Name) {
			continue // it is not ours, or is being deleted
		}
		file, known := r.hashed[list.File]
		if serial := c.Catalog.Lives[list.File.Model].Serial; !known || file.serial != serial {
			data, err := Examiner{r.store}.File(ctx, list.File.Model, list.File.Name)
			if errors.Is(err, store.ErrUnavailable) {
				return err
			} else if err != nil {
				continue // a damaged file is as good as missing
			}
			file = hashedFile{serial: serial}
			for blob := range slices.Chunk(data, store.MaxBlob) {
				file.blobs = append(file.blobs, sha256.Sum256(blob))
			}
		}
		r.hashed[list.File], list.Blobs = file, file.blobs
		for i, hash := range file.blobs {
			r.parts[hash] = filePart{list.File, i}
		}
		c.Files = append(c.Files, list)
	}
	return nil
}

// readContents returns all but the files.
func (s *ledger) readContents(ctx context.Context) (*store.Contents, error) {
	c := &store.Contents{Cluster: s.cluster, Term: 1, FilesAreListed: true}
	var tokens []store.Tokens
	var rings []store.Keyring
	// Otherwise rewriteKeyring could leave the backup with no keyring.
	seen, err := s.durableSnapshot(ctx, []string{"keyring"}, readValue(&c.Index, `SELECT counter FROM state`),
		readRecords(&c.Open, `SELECT record FROM open_requests ORDER BY sequence`), readChanges(&c.Changes), readUnfiledJobs(&c.Jobs),
		readCatalog(&c.Catalog), readTokens(&tokens), readCached(&c.Cached), readKeyring(&rings))
	if err != nil {
		return nil, err
	}
	c.Incarnation, c.Promises, c.Head, c.Time = seen.Incarnation, uint64(seen.Changes), seen.Head, seen.Time
	c.Format, c.Expired, c.Keyring = seen.Format, seen.Expired, only(rings)
	c.JobCounts = store.JobCounts{Last: seen.Jobs, Reach: seen.JobReach}
	for _, record := range tokens {
		c.Tokens.Merge(record)
	}
	for tenant, limits := range c.Tokens.Limits {
		c.Changes = append(c.Changes, store.LimitsChange(tenant, limits.Serial))
	}
	return c, s.ensureMarker(ctx, seen.Head)
}

// namedChange begins a row of the table switches that has a name from store.Contents.Changes, and no switch's ID.
const namedChange = "loaded "

func (t *txn) noteChange(name string) {
	t.Queue(`INSERT INTO switches VALUES ($1) ON CONFLICT DO NOTHING`, []byte(namedChange+name))
}

// readChanges names the switches that were made, as the built-in stores do, and the limits that have been replaced.
func readChanges(into *[]string) read {
	return func(b batch) {
		*into = nil
		var id []byte
		each(b, `SELECT id FROM switches`, nil, []any{&id}, func() error {
			if name, named := strings.CutPrefix(string(id), namedChange); named {
				*into = append(*into, name)
			} else if len(id) == sha256.Size { // and so is no refusal
				*into = append(*into, hex.EncodeToString(id[:16]))
			}
			return nil
		})
	}
}

func readCached(into *map[store.ModelKey][]byte) read {
	return func(b batch) {
		*into = map[store.ModelKey][]byte{}
		var model, name, data []byte
		each(b, `SELECT model, name, data FROM cached_values`, nil, []any{&model, &name, &data}, func() error {
			(*into)[store.ModelKey{Model: store.Digest(model), Name: string(name)}] = bytes.Clone(data)
			return nil
		})
	}
}

// Get implements store.Blobs.
func (r *Reader) Get(ctx context.Context, blob store.Blob) (data []byte, _ error) {
	if blob.Number > 0 {
		err := examine(ctx, fmt.Sprint("segment ", blob.Number), func(ctx context.Context) (err error) {
			data, err = r.store.readOrMend(ctx, blob.Number)
			return err
		})
		if err != nil && !errors.Is(err, store.ErrUnavailable) {
			err = r.store.whatRemains(ctx, blob.Number, err)
		}
		return data, err
	}
	part, known := r.parts[blob.Hash]
	if !known {
		return missingIfDamaged(r.store.examinePiece(ctx, blob.Hash))
	}
	data, err := Examiner{r.store}.File(ctx, part.file.Model, part.file.Name)
	data = data[min(len(data), part.index*store.MaxBlob):]
	data = data[:min(len(data), store.MaxBlob)]
	if sha256.Sum256(data) != blob.Hash { // so the file has been put again, or deleted
		r.mu.Lock()
		defer r.mu.Unlock()
		maps.DeleteFunc(r.hashed, func(file store.ModelKey, _ hashedFile) bool { return file.Model == part.file.Model })
	}
	return missingIfDamaged(data, err)
}

// missingIfDamaged takes the result of a read that was examined.
func missingIfDamaged(data []byte, err error) ([]byte, error) {
	if err != nil && !errors.Is(err, store.ErrUnavailable) {
		err = &rpc.Error{Code: store.MissingCode, Message: err.Error()}
	}
	return data, err
}

// StopIfLacking does nothing. A database that has gone back is stopped by its bucket.
func (*Reader) StopIfLacking(context.Context, *store.Contents) error { return nil }
