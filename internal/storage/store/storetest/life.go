package storetest

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
)

// Retire retires a model under a name, or with false brings it back.
func Retire(ctx context.Context, s store.Store, name string, model store.Digest, retired bool) error {
	return s.ChangeLife(ctx, store.LifeChange{Model: model, Next: must(s.Catalog(ctx)).NextLife(model, name, retired)})
}

func onlyAnUnusedVersionIsRetired(ctx context.Context, t *testing.T, connect Connect) {
	c := connect()
	inUse := func(what string, v store.Version) {
		t.Helper()
		refused(0, Retire(ctx, c, "fraud", v.Model, true))(t, what, store.ErrInUse)
	}
	lone := Activate(ctx, c, "lone")
	inUse("an active version", lone)
	open := Request(1, lone)
	open.Period.Generation = 2 // as after the master key has been replaced
	must(c.Accept(ctx, open, lone))
	filed := Activate(ctx, c, "filed")
	job := Upload(ctx, c, "night", filed, 1)
	must(c.AcceptJob(ctx, job, filed))
	canary, last := Activate(ctx, c, "canary"), Activate(ctx, c, "last")
	must(c.Accept(ctx, Request(2, last), last))
	check(Switch(ctx, c, canary.Model, "insurer-02"))
	inUse("one with an open request", lone)
	inUse("one with an open job", filed)
	inUse("a canary", canary)

	must(c.Finish(ctx, Results("proof", open)))
	must(c.Finish(ctx, Lines(job, 1)))
	check(Switch(ctx, c, last.Model))
	for _, v := range []store.Version{lone, filed, canary} {
		check(Retire(ctx, c, "fraud", v.Model, true))
		refused(0, Switch(ctx, connect(), v.Model))(t, "activating a retired version", store.ErrNotFound)
		must(c.File(ctx, v.Model, store.CardFile))
	}
}

// A restore to before an erasure brings back what the tenant had open, and not its key.
func anErasedTenantKeepsNoVersionInUse(ctx context.Context, t *testing.T, connect Connect) {
	c := connect()
	old := Activate(ctx, c, "old")
	open, job := Request(1, old), Upload(ctx, c, "night", old, 1)
	must(c.Accept(ctx, open, old))
	must(c.AcceptJob(ctx, job, old))
	Activate(ctx, c, "new")
	ring := must(c.Keyring(ctx, store.Keyring{}))
	ring.Serial, ring.Disposal.Erased = ring.Serial+1, []string{open.Header.Key.Tenant, job.Key.Tenant}
	must(c.Keyring(ctx, ring))
	if err := Retire(ctx, c, "fraud", old.Model, true); err != nil {
		t.Error(err)
	}
}

func aRetirementTakesNoLaterCopy(ctx context.Context, t *testing.T, connect Connect) {
	c, model := connect(), store.Digest{1}
	put := func() string {
		name := store.WeightsFile(store.Digest{2}, must(c.Catalog(ctx)).Lives[model].Serial)
		check(c.PutFile(ctx, model, name, []byte(rand.Text())))
		return name
	}
	first := put()
	check(c.Publish(ctx, "a", model))
	overtaken := must(c.Catalog(ctx)).NextLife(model, "a", true)
	check(c.Publish(ctx, "b", model))
	refused(0, c.ChangeLife(ctx, store.LifeChange{Model: model, Next: overtaken}))(t, "a retirement that a publication has overtaken", store.ErrSwitched)
	check(Retire(ctx, c, "a", model, true))
	must(c.File(ctx, model, first))

	late := must(c.Catalog(ctx)).NextLife(model, "b", true)
	check(errors.Join(c.ChangeLife(ctx, store.LifeChange{Model: model, Next: late}), c.ChangeLife(ctx, store.LifeChange{Model: model, Next: late})))
	refused(connect().File(ctx, model, first))(t, "the weights, once no name has them", store.ErrNotFound)
	check(c.Publish(ctx, "fraud", model))
	refused(0, Switch(ctx, c, model))(t, "a publication that a retirement has overtaken", store.ErrNotFound)

	second := put()
	check(errors.Join(Retire(ctx, c, "fraud", model, false), Switch(ctx, c, model)))
	refused(0, c.ChangeLife(ctx, store.LifeChange{Model: model, Next: late}))(t, "a retirement that was held up", store.ErrSwitched)
	must(c.File(ctx, model, second))
	if life := must(c.Catalog(ctx)).Lives[model]; !slices.Equal(life.Retired, []string{"a", "b"}) {
		t.Errorf("after it was published again: %+v", life)
	}
}

func anOvertakenUploadSpoilsNoLaterCopy(ctx context.Context, t *testing.T, connect Connect) {
	c, model := connect(), store.Digest{1}
	publish := func() {
		check(modelfile.Put(ctx, c, model, []byte("weights"), func(io.Writer) error { return nil }))
		check(errors.Join(c.PutFile(ctx, model, store.CardFile, []byte("card")), c.PutFile(ctx, model, store.ManifestFile, []byte("manifest"))))
		check(c.Publish(ctx, "fraud", model))
	}
	if must(c.HasFiles(ctx, model, store.Life{})) {
		t.Error("a version has its files before they are stored")
	}
	for range 2 { // the second upload begins after a retirement too
		check(modelfile.Put(ctx, c, model, []byte("weights"), func(io.Writer) error {
			publish()
			check(Retire(ctx, c, "fraud", model, true))
			publish()
			return Retire(ctx, c, "fraud", model, false)
		}))
		check(c.ChangeLife(ctx, store.LifeChange{Model: model, Next: must(c.Catalog(ctx)).Lives[model]})) // so that the late pieces are deleted now
		if lost := modelfile.Unreadable(ctx, connect(), model, time.Minute); len(lost) > 0 || !must(c.HasFiles(ctx, model, must(c.Catalog(ctx)).Lives[model])) {
			t.Fatal(lost)
		}
	}
	check(Switch(ctx, c, model))
	if stores := c.Health(ctx).Stores; slices.ContainsFunc(stores, func(s store.StoreHealth) bool { return s.LostModel }) {
		t.Errorf("the health is %+v", stores)
	}
}
