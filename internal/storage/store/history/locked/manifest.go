// Package locked keeps a backup in a bucket with Object Lock, in the form in which a store can serve from it at once.
//
// An intruder who has the bucket's keys can't change or delete a locked version. But the intruder can write over any name, hide it
// behind a delete marker, and add manifests. So nothing here is read by its name alone:
//
//	manifests/SERIAL-SIGNER-HASH   written last. It names the versions of:
//	objects/HASH                   the ledger's snapshot, the models' blobs, the jobs' pieces, the index's files, and the lists of
//	                               the log's hundreds. Those lists name the stubs of each hundred, which name the versions of:
//	packs/FIRST-LAST-HASH          the segments
//	notes/TAG                      says that some Writer has found a version lost or damaged. A restore reads none.
//
// It promises this:
//
//  1. No version is ever changed, so an update that is interrupted leaves every earlier manifest whole.
//  2. All that a manifest names is locked for as long as the manifest is, unless the Writer has fallen behind with its renewals.
//  3. A signer is chosen by the bucket's own dates, and never by what a manifest says of itself (choose.go). Of that signer's
//     manifests, the one with the latest ledger counts (latest.go).
//  4. A Writer deletes only versions whose locks have ended, and only while all that it names is still locked, and is the latest.
//  5. A Writer copies again from the cluster whatever a check has found lost (check.go, mend.go, notes.go).
//
// It imports packages store, archive, cold, state, checksummed and bucket.
package locked

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

// format is 2 since a manifest has its ledger's position. Format 1 is read too.
const format = 2

// A manifest is one state of a backup.
type manifest struct {
	Format int
	Serial uint64
	// Unfinished says that the hundreds end before the ledger's head. Such a manifest only saves a Writer's progress.
	Unfinished bool

	Cluster     string
	Incarnation store.Incarnation
	Ledger      position
	// Endorsements are by the keys that the Writer signed with before its present one.
	Endorsements []endorsement `cbor:",omitempty"`
	// Taken is a time before which all that was acknowledged is in the backup.
	Taken time.Time

	// State is the ledger's contents, as a snapshot of a built-in store's state.
	State file
	// Blobs has a []ref: the models' blobs and the open jobs' pieces.
	Blobs file
	// Pages each have a []hundred, of pageHundreds but for the last.
	Pages []ref
	// Index has an index.
	Index file
	// FirstTokens has a map: store.Contents.FirstTokens.
	FirstTokens file
}

// A hundred is the part of the log whose segments' numbers differ only in their last two digits.
type hundred struct {
	// Stubs has an []archive.Stub. Its Until also holds for their packs.
	Stubs ref
	Last  store.Head
	// Entries is about how many the segments give an index.
	Entries int
	// Oldest is the earliest period that has yet to be deleted from the segments, or 0.
	Oldest int64
	// Erasures is how many of the keyring's have been applied.
	Erasures int
	// Lacks says what the segments lack that the keyring can read, if anything.
	Lacks string `cbor:",omitempty"`
	// Packs has the tag of each pack, so that a listing shows whether all are there. Format 1 lacks it, and so is not Tagged.
	Packs  []tag `cbor:",omitempty"`
	Tagged bool  `cbor:",omitempty"`
}

// isKnown is false for a hundred whose page is gone, until it has been copied again.
func (h hundred) isKnown() bool { return h.Last.Hash != store.Digest{} }

// pageHundreds keeps both a manifest and the page that each update writes small, with ten million hundreds.
const pageHundreds = 1000

// hundredOf returns the index of a segment's hundred.
func hundredOf(segment uint64) int { return int(segment / cold.Hundred) }

// A signed is a manifest's object.
type signed struct {
	Manifest  []byte
	Signer    ed25519.PublicKey
	Signature []byte
}

const (
	manifestFolder   = "manifests/"
	signingContext   = "sliceproof backup manifest\n"
	endorsingContext = "sliceproof backup key\n"
)

// A signer is the beginning of a public key's hash.
type signer [16]byte

func signerOf(key ed25519.PublicKey) signer {
	sum := sha256.Sum256(key)
	return signer(sum[:len(signer{})])
}

// An endorsement is a key's word that a signer takes its place. It counts only in that signer's own manifests, or else
// an intruder could endorse the true signer, and pass for its earlier key.
type endorsement struct {
	Key       ed25519.PublicKey
	Signature []byte
}

func endorse(key ed25519.PrivateKey, heir signer) endorsement {
	return endorsement{key.Public().(ed25519.PublicKey), ed25519.Sign(key, append([]byte(endorsingContext), heir[:]...))}
}

// endorsers passes over the endorsements that do not hold.
func endorsers(heir signer, all []endorsement) (signers []signer) {
	for _, e := range all {
		if len(e.Key) == ed25519.PublicKeySize && ed25519.Verify(e.Key, append([]byte(endorsingContext), heir[:]...), e.Signature) {
			signers = append(signers, signerOf(e.Key))
		}
	}
	return signers
}

// manifestName covers all of the object, so nobody can guess a name in advance, or put other bytes under it.
func manifestName(serial uint64, by signer, object store.Digest) string {
	return fmt.Sprintf("%s%012d-%x-%x", manifestFolder, serial, by, object)
}

func parseName(name string) (serial uint64, by signer, ok bool) {
	var key, hash []byte
	var object store.Digest
	fmt.Sscanf(name, manifestFolder+"%d-%x-%x", &serial, &key, &hash)
	copy(by[:], key)
	copy(object[:], hash)
	return serial, by, manifestName(serial, by, object) == name
}

func (m *manifest) sign(key ed25519.PrivateKey) (name string, object []byte) {
	s := signed{Manifest: codec.Marshal(m), Signer: key.Public().(ed25519.PublicKey)}
	s.Signature = ed25519.Sign(key, append([]byte(signingContext), s.Manifest...))
	object = codec.Marshal(s)
	return manifestName(m.Serial, signerOf(s.Signer), sha256.Sum256(object)), object
}

var errNoManifest = errors.New("it is not the manifest that its name says")

func readManifest(ctx context.Context, b *bucket.Bucket, v bucket.Version) (*manifest, error) {
	object, sum, err := b.GetVersion(ctx, v.Name, v.ID)
	if err != nil {
		return nil, err
	}
	var s signed
	var m manifest
	switch {
	case codec.Unmarshal(object, &s) != nil, len(s.Signer) != ed25519.PublicKeySize:
	case !ed25519.Verify(s.Signer, append([]byte(signingContext), s.Manifest...), s.Signature):
	case codec.Unmarshal(s.Manifest, &m) == nil && manifestName(m.Serial, signerOf(s.Signer), sum) == v.Name:
		return &m, nil
	}
	return nil, errNoManifest
}
