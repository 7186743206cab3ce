package migrate

// This file encrypts what release 0.1.0 stored in the clear.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
	"github.com/sliceproof/sliceproof/internal/storage/translog"
	"github.com/sliceproof/sliceproof/internal/storage/twin"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

// giveMasterKey comes before anything is encrypted. A keyring that has once been stored under no master key may stay in the storage's logs.
func giveMasterKey(ctx context.Context, m *migration) error {
	held, err := deploy.MasterKeys(m.admin)
	if err != nil || m.MasterKeys == nil || slices.Equal(held, m.MasterKeys) {
		return err
	}
	if slices.ContainsFunc(held, func(key pki.MasterKey) bool { return key != pki.MasterKey{} && key != m.MasterKeys[0] }) {
		return errors.New("the cluster already has another master key: leave out --master-key, and change it only with `keys replace master-key`")
	}
	if _, err := deploy.AddMasterKey(ctx, m.dir, m.MasterKeys[0]); err != nil {
		return err
	}
	if held, err = deploy.MasterKeys(m.admin); err != nil {
		return err
	}
	slices.Reverse(held) // so that a new keyring is under the new key from the start
	m.vault = vault.New(m.vault.Store, vault.Given(held...))
	m.stores = m.vault
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err = deploy.RetireMasterKeys(ctx, m.dir, true, func(key pki.MasterKey) error { return m.vault.Rewrap(ctx, keyring.Key(key)) })
	return err
}

// encryptFirstRelease reads all of the log and the weights, so it is left out where release 0.1.0 never wrote, and where an earlier
// release has completed this step. Running the migration a second time makes up for whatever that release left.
func encryptFirstRelease(ctx context.Context, m *migration) error {
	needed, err := m.needsEncrypting(ctx)
	if needed && err == nil {
		err = encryptSegments(ctx, m)
	}
	completedEarlier := m.hasSchedulers() && (m.found == store.Unnumbered || m.found == store.FirstNumbered)
	if err != nil || !needed && completedEarlier {
		return err
	}
	if wrote, err := m.firstReleaseWrote(ctx); !wrote || err != nil {
		return err
	}
	if err := encryptModels(ctx, m); err != nil {
		return err
	}
	return purge(ctx, m)
}

func (m *migration) firstReleaseWrote(ctx context.Context) (bool, error) {
	ring, noRing := patiently(ctx, m.vault.WritingRing)
	catalog, err := patiently(ctx, m.stores.Catalog)
	if err := cmp.Or(noRing, err); err != nil {
		return false, err
	}
	if ring.Record().Disposal.Converted > 0 || !m.hasSchedulers() {
		return true, nil
	}
	for _, versions := range catalog.Published { // each in the order of publication
		if card, err := m.readCard(ctx, versions[0]); err == nil && card.Format == 1 {
			return true, nil
		}
	}
	return false, nil
}

// needsEncrypting is also true if release 0.1.0 has written a segment since the migration, as 0.2.0 allowed. It then has the keyring say
// again that some IDs are in the clear, so that gateways find them meanwhile.
func (m *migration) needsEncrypting(ctx context.Context) (bool, error) {
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := m.vault.CheckEncrypted(asking); errors.Is(err, vault.ErrPlain) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	first, err := m.searchForPlain(ctx)
	if first == 0 || err != nil {
		return false, err
	}
	m.note("warning: release 0.1.0 has written to the storage since it was encrypted. An audit will fail if that gave any ID a second outcome.")
	ctx, cancel = context.WithTimeout(ctx, patience)
	defer cancel()
	return true, m.vault.Converted(ctx, first-1, true)
}

// searchForPlainAhead leaves the stop only the newest segments to search.
func searchForPlainAhead(ctx context.Context, m *migration) (err error) {
	if m.hasSchedulers() {
		_, err = m.searchForPlain(ctx)
	}
	return err
}

// searched names the cached number of the last segment that searchForPlain has passed.
const searched = "searched-for-plain"

// searchForPlain returns the first segment that release 0.1.0 wrote after a migration, or 0. An interrupted run may have made its twin.
func (m *migration) searchForPlain(ctx context.Context) (uint64, error) {
	ring, err := patiently(ctx, m.vault.Ring)
	if err != nil || ring == nil || ring.Record().Disposal.Converted == 0 {
		return 0, err
	}
	last, noHead := patiently(ctx, m.vault.Head)
	saved, err := patiently(ctx, func(ctx context.Context) ([]byte, error) { return m.vault.Cached(ctx, store.Digest{}, searched) })
	if noHead != nil || err != nil && !errors.Is(err, store.ErrNotFound) {
		return 0, cmp.Or(noHead, err)
	}
	var passed uint64
	codec.Unmarshal(saved, &passed) // at worst it searches all
	for first := max(passed, ring.Record().Disposal.Converted) + 1; first <= last; first += store.MaxHeadings {
		headings, err := patiently(ctx, func(ctx context.Context) ([]store.Heading, error) {
			return m.vault.Headings(ctx, first, int(min(last+1-first, store.MaxHeadings)))
		})
		if err != nil {
			return 0, err
		}
		if i := slices.IndexFunc(headings, func(h store.Heading) bool { return h.Format1 || h.Twin() }); i >= 0 {
			return headings[i].Number, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return 0, m.vault.PutCached(ctx, store.Digest{}, searched, codec.Marshal(last))
}

// encryptAtOnce is how many segments are encrypted side by side.
const encryptAtOnce = 8

// encryptSegments replaces each of format 1 by its twin, and then says so in the keyring.
func encryptSegments(ctx context.Context, m *migration) error {
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	ring, noRing := m.vault.WritingRing(asking)
	last, err := m.vault.Head(asking)
	if err := cmp.Or(noRing, err); err != nil {
		return err
	}
	m.note("encrypting %d segments", last)
	var plainIDs atomic.Bool
	group, working := errgroup.WithContext(ctx)
	group.SetLimit(encryptAtOnce)
	for number, cards := uint64(1), translog.StoredCards(m.vault); number <= last && working.Err() == nil; number++ {
		group.Go(func() error {
			if err := m.encryptSegment(working, number, ring, cards, &plainIDs); err != nil {
				return fmt.Errorf("segment %d: %w", number, err)
			}
			return nil
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	ctx, cancel = context.WithTimeout(ctx, patience)
	defer cancel()
	return m.vault.Converted(ctx, last, plainIDs.Load())
}

// encryptSegment sets plainIDs if this release has failed a request that 0.1.0 left open. Such a segment is of format 2, and can't change.
func (m *migration) encryptSegment(ctx context.Context, number uint64, ring *keyring.Ring, cards translog.Cards, plainIDs *atomic.Bool) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	s, err := m.vault.Segment(ctx, number)
	if err == nil && s.Format1 {
		if s, err = twin.Make(ctx, m.vault.Keys, ring.Current(), s, cards); err == nil && ring.Record().Disposal.Converted > 0 {
			err = twin.Overtake(ctx, m.vault.Store, s)
		}
	}
	if err != nil {
		return err
	}
	if s.Twin() { // which an earlier run may have left on too few stores
		data, _ := s.Encode()
		return m.storage.PutTwin(ctx, data)
	}
	b, err := m.vault.Open(ctx, s)
	if err != nil {
		return err
	}
	for _, o := range s.Outcomes {
		if row, _ := b.Find(o.Header.Key); row != nil {
			plainIDs.Store(true)
		}
	}
	return nil
}

// encryptModels stores each version's weights again, and has the old ones deleted. Those of a publication that failed are only deleted.
func encryptModels(ctx context.Context, m *migration) error {
	c, err := m.ledger.Contents(ctx)
	if err != nil {
		return err
	}
	pieces := map[store.Digest]string{} // one of each version's that may be in the clear
	for _, f := range c.Files {
		if (store.Life{Floor: 1}).Drops(f.File.Name) {
			pieces[f.File.Model] = f.File.Name
		}
	}
	for version, piece := range pieces {
		if err := m.encryptModel(ctx, &c.Catalog, version, piece); err != nil {
			return fmt.Errorf("the weights of %x: %w", version, err)
		}
	}
	return nil
}

func (m *migration) encryptModel(ctx context.Context, catalog *store.Catalog, version store.Digest, piece string) error {
	ctx, cancel := context.WithTimeout(ctx, 30*patience)
	defer cancel()
	if stored, err := m.vault.Store.File(ctx, version, piece); err != nil || vault.IsEncrypted(stored) {
		return err
	}
	life := catalog.Lives[version]
	if life.Floor == 0 && catalog.NamesOf(version) != nil {
		onnx, _, err := m.readWeights(ctx, version)
		if life.Serial = max(life.Serial, 1); err == nil { // which gives the new pieces other names
			err = m.vault.ChangeLife(ctx, store.LifeChange{Model: version, Next: life})
		}
		if err == nil {
			err = modelfile.PutFrom(ctx, m.vault, version, onnx, func(io.Writer) error { return nil })
		}
		if errors.Is(err, store.ErrNotFound) {
			m.note("warning: version %x has lost a file, so the rest of its weights stay in the clear: retire it", version)
			return nil
		} else if err != nil {
			return err
		}
	}
	if life.Floor == 0 {
		life.Serial, life.Floor = life.Serial+1, 1
	}
	return m.vault.ChangeLife(ctx, store.LifeChange{Model: version, Next: life})
}

// purgeTime allows for rewriting a large index.
const purgeTime = 6 * time.Hour

// purge deletes what the storage has derived from the plain data.
func purge(ctx context.Context, m *migration) error {
	ctx, cancel := context.WithTimeout(ctx, purgeTime)
	defer cancel()
	if ring, err := m.vault.WritingRing(ctx); err != nil || ring.Record().Disposal.Converted == 0 {
		return err
	}
	absent, err := m.storage.Purge(ctx)
	if err == nil && len(absent) > 0 {
		m.note("warning: %s missed the migration, and has requests in the clear until it has caught up and been restarted.", strings.Join(absent, " and "))
	}
	if err == nil && slices.ContainsFunc(m.layout.Nodes, hasOwnHost) {
		m.note("Restart the stores, which then delete their old logs.")
	}
	return err
}
