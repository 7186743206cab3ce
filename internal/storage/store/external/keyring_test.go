//go:build linux

package external_test

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
)

func TestTheDatabaseAndTheBucketMendEachOthersKeyring(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	want := must(open(t, config).Keyring(t.Context(), store.Keyring{ID: 1, Serial: 1, Wrapped: []byte("keys")}))
	for i, harm := range []func(){
		func() { lose(t, config, "keyring") },
		func() { execute(t, config, `DROP SCHEMA sliceproof CASCADE`); check(goOn(t, config)) },
		func() { execute(t, config, `DELETE FROM sliceproof.keyring`) },
	} {
		if harm(); !reflect.DeepEqual(must(open(t, config).Keyring(t.Context(), store.Keyring{})), want) || want.Serial != 1 {
			t.Fatalf("harm %d lost the keyring", i)
		}
	}
}

func TestABucketThatLacksABodyLacksItsSegment(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	body, _ := store.BodyOf(must(bucketOf(config).Get(t.Context(), must(bucketOf(config).Next(t.Context(), segment(4), "")))))
	s := open(t, config)
	must(s.Head(t.Context()))
	lose(t, config, blobs.BodyName(body))
	if f := must(s.Fsck(t.Context(), func(int, int) {})); len(f.Problems) != 1 || !strings.Contains(f.Problems[0], blobs.BodyName(body)) {
		t.Errorf("fsck found %q", f.Problems)
	}
	execute(t, config, `DROP SCHEMA sliceproof CASCADE`)
	if goOn(t, config) == nil {
		t.Error("it went on without a segment that is marked")
	}
	lose(t, config, marker(4))
	if check(goOn(t, config)); stateOf(t, open(t, config), 3) != store.Decided || stateOf(t, open(t, config), 4) != store.Open {
		t.Error("it did not go on from the last whole segment")
	}
}

// The bucket is a replica, which gets an object of the history that was given up.
func TestAKeyringThatArrivesAfterAGoOnIsNotTaken(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	objects := bucketOf(config)
	offer := func(serial uint64, keys string) string {
		return string(must(open(t, config).Keyring(ctx, store.Keyring{ID: 1, Serial: serial, Wrapped: []byte(keys)})).Wrapped)
	}
	offer(1, "kept")
	check(goOn(t, config))
	undone := codec.Marshal(store.Keyring{ID: 1, Serial: 5, Wrapped: []byte("undone")})
	check(objects.Put(ctx, "keyring", undone))
	if keys := offer(0, ""); keys != "kept" || !bytes.Equal(must(objects.Get(ctx, "keyring")), undone) {
		t.Fatalf("the cluster has the keys %q, or has destroyed those that another go-on could take", keys)
	}
	if keys := offer(2, "new"); keys != "new" {
		t.Fatalf("a change leaves the keys %q", keys)
	}
	check(objects.Put(ctx, "keyring", undone))
	offer(0, "")
	emptyDatabase(t, config)
	if check(goOn(t, config)); offer(0, "") != "new" {
		t.Error("the bucket's copy was not mended")
	}
}

// The cluster has gone on in a replica that lacked the last keyring, and has changed its own since.
func TestADatabaseOfAHistoryThatWasGivenUpBringsNoKeyring(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	first := store.Keyring{ID: 1, Serial: 1}
	must(open(t, config).Keyring(ctx, store.Keyring{ID: 1, Serial: 5, Wrapped: []byte("undone")}))
	goBack := snapshot(t, config)
	emptyDatabase(t, config)
	check(bucketOf(config).Put(ctx, "keyring", codec.Marshal(first)))
	check(goOn(t, config))
	must(open(t, config).Keyring(ctx, store.Keyring{ID: 1, Serial: 2, Wrapped: []byte("in use")}))
	goBack()
	check(goOn(t, config))
	if keys := must(open(t, config).Keyring(ctx, store.Keyring{})).Wrapped; string(keys) != "in use" {
		t.Errorf("the cluster has the keys %q", keys)
	}
}

func TestNoTablesFileKeepsAnEarlierKeyring(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s, admin := open(t, config), must(pgx.Connect(ctx, shared.Primary.AdminURL(config.Cluster)))
	defer admin.Close(ctx)
	inFile := func(keys string) (has bool) {
		must(admin.Exec(ctx, `CHECKPOINT`))
		check(admin.QueryRow(ctx, `SELECT position($1::bytea IN pg_read_binary_file(pg_relation_filepath('sliceproof.keyring'))) > 0`, []byte(keys)).Scan(&has))
		return has
	}
	must(s.Keyring(ctx, store.Keyring{ID: 1, Serial: 1, Wrapped: []byte("under no key")}))
	must(admin.Exec(ctx, `BEGIN; LOCK sliceproof.keyring IN ACCESS SHARE MODE`)) // as pg_dump does, which must hold up no change
	must(s.Keyring(ctx, store.Keyring{ID: 1, Serial: 2, Wrapped: []byte("under a key")}))
	must(admin.Exec(ctx, `COMMIT`))
	if must(s.Keyring(ctx, store.Keyring{})); inFile("under no key") || !inFile("under a key") {
		t.Error("the table's file has the earlier keyring, or lacks the present one")
	}
}

// A table that is truncated during a snapshot looks empty in it, and each change of the keyring truncates its table.
func TestABackupHasTheKeyringThoughItIsRewrittenMeanwhile(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	ctx, s := t.Context(), open(t, config)
	want := must(s.Keyring(ctx, store.Keyring{ID: 1, Serial: 1, Wrapped: []byte("keys")}))
	holder := must(pgx.Connect(ctx, config.External.Database))
	defer holder.Close(ctx)
	must(holder.Exec(ctx, `BEGIN; LOCK sliceproof.switches`)) // which the snapshot reads before the keyring
	read := make(chan store.Keyring, 1)
	go func() { read <- must(external.NewReader(s).Contents(ctx)).Keyring }()
	eventually(t, "the snapshot waits", func() (waits bool) {
		check(holder.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'sliceproof.switches'::regclass AND NOT granted)`).Scan(&waits))
		return waits
	})
	execute(t, config, `DO $$ DECLARE kept bytea; BEGIN
		LOCK sliceproof.keyring NOWAIT;
		SELECT record INTO kept FROM sliceproof.keyring;
		TRUNCATE sliceproof.keyring;
		INSERT INTO sliceproof.keyring (record) VALUES (kept);
		EXCEPTION WHEN lock_not_available THEN NULL; END $$`)
	must(holder.Exec(ctx, `ROLLBACK`))
	if got := <-read; !reflect.DeepEqual(got, want) {
		t.Errorf("the backup has the keyring %+v", got)
	}
}
