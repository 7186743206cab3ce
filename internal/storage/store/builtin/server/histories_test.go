package server_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/test/seeded"
)

// A past is what one history of a cluster holds. Each of its IDs was decided by decideIn, in the period of its index plus one.
type past struct {
	keyring  store.Keyring
	ids      []string
	segments []uint64
}

// An operator does things to a drill at random, and knows what must then be there.
type operator struct {
	*drill
	random   *rand.Rand
	now      past
	backups  []string
	backedUp []past
	oldDisks []func() int
	count    int
}

func (o *operator) name() string { o.count++; return fmt.Sprint("name-", o.count) }

func (o *operator) changeKeyring(d store.Disposal) {
	o.now.keyring = o.setKeyring(o.now.keyring.Serial+1, o.name(), d)
}

func (o *operator) decide() {
	id := o.name()
	o.now.ids = append(slices.Clip(o.now.ids), id)
	o.now.segments = append(slices.Clip(o.now.segments), o.decideIn(int64(len(o.now.ids)), id))
}

func (o *operator) expire() {
	d := o.now.keyring.Disposal
	if d.Before = max(d.Before, 1) + 1; int(d.Before) <= len(o.now.ids) {
		must(o.client.Finish(o.ctx, store.Finish{Notices: [][]byte{{1}}, Expiry: store.Position{Segment: o.now.segments[d.Before-2]}}))
		o.changeKeyring(d)
	}
}

func (o *operator) erase() {
	o.changeKeyring(store.Disposal{Before: o.now.keyring.Disposal.Before, Erased: []string{"leaver"}})
}

func (o *operator) backUpAll() {
	o.backups, o.backedUp = append(o.backups, o.newBackup()), append(o.backedUp, o.now)
}

func (o *operator) restoreMost() {
	backup, stores := o.random.IntN(len(o.backups)), o.random.Perm(3)
	o.kill(o.all()...)
	check(o.restore(o.backups[backup], true, stores[:2]...))
	o.now = o.backedUp[backup]
	o.start(o.all()...)
}

func (o *operator) goOnWithoutOne() {
	stores := o.random.Perm(3)
	o.kill(o.all()...)
	o.start(stores[:2]...)
	o.goOn(o.nodes[stores[2]].Name)
	o.changeKeyring(o.now.keyring.Disposal)
	o.start(stores[2])
}

func (o *operator) putBackADisk() {
	if i := o.oldDisks[o.random.IntN(len(o.oldDisks))](); o.random.IntN(2) == 0 {
		o.start(i)
	} else {
		o.kill(o.all()...)
		o.start(o.all()...)
	}
}

// expectAll asks each store by itself, so that none is hidden behind another.
func (o *operator) expectAll() {
	o.awaitRedundant()
	o.expectKeyring(o.now.keyring)
	d := o.now.keyring.Disposal
	for i := range o.nodes {
		for j, number := range o.now.segments {
			var form store.Form
			eventually(o.t, "what has been deleted is gone", func() bool {
				form = d.FormOf(callAt(o.drill, i, builtin.SegmentCall, number))
				return !form.TooFull
			})
			got := callAt(o.drill, i, builtin.ReadCall, []store.Key{{Tenant: "stayer", ID: "claim-" + o.now.ids[j]}})[0]
			if kept := int64(j+1) >= d.Before; form.TooThin || got.Known() != kept {
				o.t.Fatalf("store %d has segment %d as %+v, and its ID as %+v", i, number, form, got)
			}
		}
	}
}

func (d *drill) playRandomHistory() {
	o := &operator{drill: d, random: seeded.New(d.t, "the operator")}
	steps := map[string]func(){
		"decide": o.decide, "expire": o.expire, "erase": o.erase, "back up": o.backUpAll, "restore": o.restoreMost,
		"go on": o.goOnWithoutOne, "put back a disk": o.putBackADisk,
	}
	o.changeKeyring(store.Disposal{})
	story := []string{"decide", "decide", "back up"}
	for range 2 {
		names := slices.Sorted(maps.Keys(steps))
		for _, i := range o.random.Perm(len(names)) {
			story = append(story, names[i])
		}
	}
	for _, name := range story {
		d.t.Log(name)
		steps[name]()
		o.expectAll()
		i := o.random.IntN(3)
		putBack := d.backUp(i)
		o.oldDisks = append(o.oldDisks, func() int { putBack(); return i })
	}
}

func TestNoDiskFromAnotherPointOfHistoryHarmsThePresent(t *testing.T) {
	t.Parallel()
	layOut(t, 3).begin().playRandomHistory()
}
