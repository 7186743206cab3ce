package store

// Either kind of storage is a ledger, which decides, and blobs, which keep immutable bytes. This file is how an operator's
// commands see the two, so that each command is written once. Whatever must outlast a restore is in Contents, or is a blob that they name.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// A Ledger is the Raft log of the built-in stores, or PostgreSQL.
type Ledger interface {
	// Contents returns the ledger at one instant, with all that was acknowledged before the call.
	Contents(ctx context.Context) (*Contents, error)
}

// Blobs are the built-in stores' archives, a bucket, or a backup's folder.
type Blobs interface {
	// Get returns a blob that a ledger names. If it fails with ErrUnavailable, the blob may yet be sound.
	// The error for a segment may be a LostBody. That for a job's piece may be ErrGivenUp, and a Target then goes without the piece.
	Get(ctx context.Context, blob Blob) ([]byte, error)
}

// A Blob names a committed segment by its Number, and then needs no Hash. If its Number is zero it names other bytes by their SHA-256.
type Blob = Head

// BlobOf names some bytes, which are a segment unless number is zero.
func BlobOf(number uint64, data []byte) Blob {
	if number == 0 {
		return Blob{Hash: sha256.Sum256(data)}
	}
	return Blob{number, SegmentHash(data)}
}

// A Target is storage that a backup can be restored to.
type Target interface {
	// Load puts the contents and their blobs in place, for a new incarnation. It may be called again after an interruption.
	// Unless acceptLoss is set, it returns ErrNewer if it holds something that the contents lack, and ErrMayLack if it has gone back.
	Load(ctx context.Context, c *Contents, blobs Blobs, acceptLoss bool) error
}

// ErrNewer means that a restore would undo something.
var ErrNewer = errors.New("holds something newer than the backup")

// ErrMayLack means that a restore would hide a loss.
var ErrMayLack = fmt.Errorf("%w. The backup may lack what they have lost: add --accept-loss to go on from it", ErrWentBack)

// Contents are what a ledger held at one instant. They leave out the leader and the recorded batches, which a new scheduler can do without.
type Contents struct {
	Cluster string
	Format  Format
	// Incarnation has the ledger's own counter and random value.
	Incarnation Incarnation
	// Term and Index order the instants of one incarnation, and Promises counts the changes that had been confirmed by this one.
	// Only Includes can show that one follows another, since stores that all go back to old disks count again from there.
	Term, Index, Promises uint64
	// Branch is that of a Mark.
	Branch uint64
	// Taken is when a backup of them began.
	Taken time.Time
	// FirstTokens has the tenant of each token that the cluster was laid out with, by the token's hash. No ledger has those, but a backup may.
	FirstTokens map[string]string
	// Sealed says that release 0.1.0 had moved the cluster away from this ledger.
	Sealed bool
	// WentBack says that a gateway has shown this ledger to have lost something. No backup is taken of it.
	WentBack bool

	Head      Head
	Time      time.Time // of the head's segment
	Expired   Position
	Open      []Request   // oldest first
	Jobs      []JobStatus // all that have neither expired nor been filed, oldest first
	JobCounts JobCounts
	Catalog   Catalog
	Changes   []string // names each switch that was ever made, and each LimitsChange
	Tokens    Tokens
	Cached    map[ModelKey][]byte
	Files     []FileBlobs
	Keyring   Keyring
	// FilesAreListed says that the Files are those that a bucket has now. A file that they lack shows a lost object, and not a ledger that has gone back.
	FilesAreListed bool
}

// A ModelKey names a model file or a cached value.
type ModelKey struct {
	Model Digest
	Name  string
}

// FileBlobs lists the blobs of a model's file, in order.
type FileBlobs struct {
	File  ModelKey
	Blobs []Digest
}

// MaxBlob is the size of the blobs in which a model's file is stored and sent.
const MaxBlob = 8 << 20

// LimitsChange names one change of a tenant's limits.
func LimitsChange(tenant string, serial uint64) string {
	return fmt.Sprintf("limits of %s %d", tenant, serial)
}

// Includes reports whether c, whose segments are in blobs, has all that other has confirmed.
// Every command that would put one state in another's place asks this.
func (c *Contents) Includes(ctx context.Context, blobs Blobs, other *Contents) (bool, error) {
	if other.Keyring.Serial > c.Keyring.Serial || other.Keyring.Serial > 0 && other.Keyring.ID != c.Keyring.ID {
		return false, nil
	}
	for model, life := range other.Catalog.Lives {
		if c.Catalog.Lives[model].Serial < life.Serial {
			return false, nil
		}
	}
	// What c lacks may only be jobs, which a later segment must have filed.
	lacking := other.lasting(c.Expired, c.Catalog.Lives)
	for change := range c.lasting(Position{}, nil) {
		delete(lacking, change)
	}
	unfiled := (&Contents{Jobs: other.Jobs}).lasting(Position{}, nil)
	for change := range lacking {
		if !unfiled[change] {
			return false, nil
		}
	}
	meet := func(filed []JobStatus) {
		for change := range (&Contents{Jobs: filed}).lasting(Position{}, nil) {
			delete(lacking, change)
		}
	}
	for tenant, limits := range other.Tokens.Limits {
		own := c.Tokens.Limits[tenant]
		if own.Serial < limits.Serial || own.Serial == limits.Serial && !own.Equal(limits) {
			return false, nil
		}
	}
	if extends, err := c.Extends(ctx, blobs, other.Head); !extends {
		return false, err
	}
	// Each open request must be open still, or in a later segment.
	open := map[Header]bool{}
	for _, r := range other.Open {
		if c.Expired.Segment <= other.Head.Number { // or else its outcome may have expired
			open[r.Header.Abridged()] = true
		}
	}
	for _, r := range c.Open {
		delete(open, r.Header.Abridged())
	}
	for number := other.Head.Number + 1; number <= c.Head.Number && len(open)+len(lacking) > 0; number++ {
		data, err := blobs.Get(ctx, Blob{Number: number})
		if lost, ok := errors.AsType[*LostBody](err); ok {
			remains, err := lost.Read(ctx)
			if err != nil {
				return false, err
			}
			meet(remains.Filed)
			maps.DeleteFunc(open, func(h Header, _ bool) bool { return slices.Contains(remains.Keys, h.Key) })
			continue
		} else if err != nil {
			return false, err
		}
		segment, err := ParseSegment(data)
		if err != nil {
			return false, err
		}
		meet(segment.Filed)
		for _, o := range segment.Outcomes {
			if delete(open, o.Header.Abridged()); segment.Twin() {
				dropOneLike(open, o.Header)
			}
		}
	}
	return len(open)+len(lacking) == 0, nil
}

// dropOneLike is for a twin's outcome. With no key, its tenant and version are all that tie it to a request of release 0.1.0.
func dropOneLike(open map[Header]bool, hidden Header) {
	for h := range open {
		if h.Key.Tenant == hidden.Key.Tenant && h.ModelName == hidden.ModelName && h.Model == hidden.Model {
			delete(open, h)
			return
		}
	}
}

// Extends reports whether c's log has had a head.
func (c *Contents) Extends(ctx context.Context, blobs Blobs, head Head) (bool, error) {
	if head.Number == 0 || head.Number >= c.Head.Number {
		return head.Number == 0 || head == c.Head, nil
	}
	// The next segment is the more recent, and so the less likely to need the cold bucket.
	data, err := blobs.Get(ctx, Blob{Number: head.Number + 1})
	if lost, ok := errors.AsType[*LostBody](err); ok {
		return lost.Heading.Parent == head.Hash, nil
	} else if err != nil {
		return false, err
	}
	parent, err := ParseParent(data)
	return err == nil && parent == head.Hash, err
}

// lasting names all that every later state has too, if its outcomes have expired up to some position, and its models have those lives.
func (c *Contents) lasting(expired Position, later map[Digest]Life) map[string]bool {
	all := map[string]bool{}
	add := func(parts ...any) { all[fmt.Sprintf("%q", parts)] = true }
	for _, file := range c.Files { // which may be put again, in other blobs
		if !later[file.File.Model].Drops(file.File.Name) {
			add("file", file.File.Model, file.File.Name)
		}
	}
	for name, models := range c.Catalog.Published {
		for _, model := range models {
			add("published", name, model)
		}
	}
	for _, j := range c.Jobs {
		if cmp.Or(j.Ended(), c.Head.Number+1) <= expired.Segment {
			continue
		}
		if add("job", j.Key.Tenant, j.Key.ID); !j.Lost || j.GivenUp {
			add("job", j.Key.Tenant, j.Key.ID, j.Accepted.UTC(), j.Model, j.Details)
		}
		if j.Cancelled {
			add("cancelled", j.Key.Tenant, j.Key.ID)
		}
	}
	for _, name := range c.Changes {
		add("change", name)
	}
	for hash, tenant := range c.Tokens.Issued {
		add("issued", hash, tenant)
	}
	for entry := range c.Tokens.Revoked {
		add("revoked", entry)
	}
	return all
}
