package external

// A database that comes back is right about the decisions up to its head, and no more. The bucket may have been encrypted or thinned
// since, and a dump may lack a table. So a go-on compares what the database derived with the bucket, and derives again what differs.
// It scans the tables, and reads only the segments that those put in doubt.

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
)

// rederive follows loadKeyring, and comes before the log is extended.
func (r *repair) rederive(ctx context.Context) error {
	if err := r.hashIDs(ctx); err != nil {
		return err
	}
	if !r.now.isCounted() { // and so the nodes will count the whole log
		return r.stepWithin(ctx, scanTime, func(t *txn) error { t.recount(); return nil })
	}
	if err := r.mendTallies(ctx); err != nil {
		return err
	}
	return r.mendUsage(ctx)
}

// scan is a step that only reads.
func (r *repair) scan(ctx context.Context, reads ...read) error {
	return r.stepWithin(ctx, scanTime, func(*txn) error { return nil }, reads...)
}

// readEach gives f some of the database's segments, a few at a time. It returns the numbers of those that the bucket has lost.
func (r *repair) readEach(ctx context.Context, numbers []uint64, f func([]*store.Segment) error) (lost []uint64, _ error) {
	for some := range slices.Chunk(numbers, readAtOnce) {
		segments := make([]*store.Segment, len(some))
		var reading errgroup.Group
		for i, number := range some {
			head, err := r.bucket.ReadMarker(ctx, number)
			if blobs.IsLoss(err) {
				head, err = r.committed(ctx, number, r.readInStep)
			}
			reading.Go(func() error {
				if err == nil {
					segments[i], err = parsed(r.bucket.ReadSegment(ctx, head))
				}
				if blobs.IsLoss(err) {
					return nil
				}
				return err
			})
		}
		if err := reading.Wait(); err != nil {
			return nil, err
		}
		for i, segment := range segments {
			if segment == nil {
				lost = append(lost, some[i])
			}
		}
		if err := f(slices.DeleteFunc(segments, func(s *store.Segment) bool { return s == nil })); err != nil {
			return nil, err
		}
	}
	return lost, nil
}

// plainID matches every ID of release 0.1.0, and one hash in ten million.
var plainID = regexp.MustCompile(`^[A-Za-z0-9._:-]+$`)

// hashIDs replaces the index's plain IDs, wherever the bucket has a segment's twin.
func (r *repair) hashIDs(ctx context.Context) error {
	last := r.ring.Disposal.Converted
	if last == 0 && r.ring.PlainIDs { // so a migration may have begun
		last = r.now.Head.Number
	}
	if last == 0 {
		return nil
	}
	const looksPlain = `tenant <> '' AND encode(id, 'escape') ~ $1`
	var doubtful, twins []uint64
	err := r.scan(ctx, readValue(&doubtful, `SELECT ARRAY(SELECT DISTINCT segment FROM outcomes WHERE segment > $2 AND segment <= $3 AND `+looksPlain+`)`,
		plainID.String(), r.now.Expired.Segment, last))
	if err != nil {
		return err
	}
	lookalikes := map[uint64][]store.Key{}
	lost, err := r.readEach(ctx, doubtful, func(segments []*store.Segment) error {
		return r.step(ctx, func(t *txn) error {
			for _, segment := range segments {
				if err := r.checkConverted(segment); err != nil {
					return err
				}
				if keys := store.Keys(indexedOutcomes(segment)); segment.Twin() {
					t.indexAgain(segment.Number, keys)
					twins = append(twins, segment.Number)
					for _, key := range keys {
						if plainID.MatchString(key.ID) {
							lookalikes[segment.Number] = append(lookalikes[segment.Number], key)
						}
					}
				}
			}
			return nil
		})
	})
	if len(lost) > 0 && !r.ring.PlainIDs {
		return fmt.Errorf("the database is from before store migrate, and the bucket lacks segment %d, whose IDs would be free again: "+
			"put that back, or restore a later copy of the database", lost[0])
	}
	if err != nil || len(twins) == 0 {
		return err
	}
	r.hadPlain = true
	return r.stepWithin(ctx, scanTime, func(t *txn) error {
		t.Queue(`DELETE FROM outcomes WHERE segment IN (SELECT unnest($2::bigint[])) AND `+looksPlain, plainID.String(), twins)
		for number, keys := range lookalikes {
			t.indexAgain(number, keys)
		}
		return nil
	})
}

// checkConverted refuses a segment whose IDs no gateway would look for.
func (r *repair) checkConverted(segment *store.Segment) error {
	if segment.Format1 && r.ring.Disposal.Converted > 0 && !r.ring.PlainIDs {
		return fmt.Errorf("the bucket's segment %d is from before store migrate, and its keyring from after: "+
			"let the bucket catch up, or put back the encrypted segment", segment.Number)
	}
	return nil
}

// mendTallies adds the segments that the table lacks, unless the bucket has lost them too.
func (r *repair) mendTallies(ctx context.Context) error {
	var lacking []uint64 // and those that have no outcome
	err := r.scan(ctx, readValue(&lacking, `SELECT ARRAY(SELECT generate_series($1::bigint, $2::bigint) EXCEPT SELECT segment FROM tallies)`,
		r.now.Expired.Segment+1, r.now.Head.Number))
	if err != nil {
		return err
	}
	_, err = r.readEach(ctx, lacking, func(segments []*store.Segment) error {
		return r.step(ctx, func(t *txn) error {
			for _, segment := range segments {
				t.Queue(insertTallies, talliesOf(segment)...)
			}
			return nil
		})
	})
	return err
}

// mendUsage counts the whole log again, if the usage falls short of the tallies. An expired segment still says what it decided.
func (r *repair) mendUsage(ctx context.Context) error {
	var short bool
	if err := r.scan(ctx, readUsageIsShort(&short)); err != nil || !short {
		return err
	}
	expired := make([]uint64, r.now.Expired.Segment)
	for i := range expired {
		expired[i] = uint64(i + 1)
	}
	sums := map[store.Account]store.Usage{}
	_, err := r.readEach(ctx, expired, func(segments []*store.Segment) error {
		for _, segment := range segments {
			for _, u := range segment.Usage() {
				sums[u.Account] = u.Plus(sums[u.Account])
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.stepWithin(ctx, scanTime, func(t *txn) error {
		t.Queue(`DELETE FROM usage`)
		for _, u := range sums {
			t.Queue(`INSERT INTO usage VALUES ($1, $2, $3, $4, $5, $6, $7)`,
				int(u.Day), []byte(u.Tenant), []byte(u.ModelName), int(u.Class), u.Done, u.Failed, int64(u.Cost))
		}
		t.Queue(`WITH changed AS (SELECT *, 1 AS sign FROM tallies WHERE segment > $1)`+addUsage, t.Expired.Segment)
		return nil
	})
}

// A storedVersion is what the names of a model's files say of it.
type storedVersion struct {
	names               []string
	hasCard, hasWeights bool
	serial              uint64 // the highest of its weights'
}

func (r *repair) storedVersions(ctx context.Context) (map[store.Digest]storedVersion, error) {
	versions := map[store.Digest]storedVersion{}
	for object, err := range r.bucket.List(ctx, blobs.ModelFolder, "") {
		if err != nil {
			return nil, err
		}
		file := blobs.FileOf(object)
		v := versions[file.Model]
		if serial, ofWeights := store.SerialOf(file.Name); ofWeights {
			v.hasWeights, v.serial = true, max(v.serial, serial)
		}
		if name, ok := strings.CutPrefix(file.Name, store.NameFile("")); ok {
			v.names = append(v.names, name)
		}
		v.hasCard = v.hasCard || file.Name == store.CardFile
		versions[file.Model] = v
	}
	return versions, nil
}

// recoverVersions makes again the publications that only the bucket knows, since their results need their cards. It makes each
// life as late as the weights there, so that a retirement deletes them all.
func (r *repair) recoverVersions(ctx context.Context) error {
	versions, err := r.storedVersions(ctx)
	if err != nil {
		return err
	}
	var catalog store.Catalog
	return r.step(ctx, func(t *txn) error {
		for model, v := range versions {
			life, known := catalog.Lives[model], catalog.NamesOf(model)
			if v.hasCard && slices.ContainsFunc(v.names, func(name string) bool { return !slices.Contains(known, name) }) {
				for _, name := range v.names {
					t.publish(name, model)
				}
				switch {
				case known == nil && !v.hasWeights:
					t.setLife(model, store.Life{Serial: life.Serial + 1, Floor: life.Serial + 1, Retired: v.names})
				case life.Gone() && v.serial >= life.Floor: // so a new name brought its weights back
					life = store.Life{Serial: v.serial + 1, Floor: life.Floor, Retired: known}
					t.setLife(model, life)
				}
			}
			if v.serial > life.Serial {
				if life.Gone() { // and it stays so
					life.Floor = v.serial
				}
				life.Serial = v.serial
				t.setLife(model, life)
			}
		}
		return nil
	}, readCatalog(&catalog))
}

// dropStale deletes the rows that a new incarnation has no use for. They may have IDs that the bucket no longer shows.
func (r *repair) dropStale(ctx context.Context) error {
	err := r.stepWithin(ctx, scanTime, func(t *txn) error {
		t.Queue(`DELETE FROM recent_segments`)
		t.Queue(`DELETE FROM batches`)
		if t.Thinned < t.Expired.Segment {
			t.Queue(`DELETE FROM outcomes WHERE segment <= $1`, t.Expired.Segment)
		}
		return nil
	})
	if err != nil || !r.hadPlain {
		return err
	}
	return r.rewriteTables(ctx)
}
