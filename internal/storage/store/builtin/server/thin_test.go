package server_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// hasText reports whether any segment or pack within some folders has a text.
func hasText(text string, folders ...string) (found bool) {
	for _, folder := range folders {
		filepath.WalkDir(folder, func(path string, _ fs.DirEntry, _ error) error {
			if strings.HasSuffix(path, ".seg") || strings.Contains(path, "/packs/") {
				data, _ := os.ReadFile(path)
				found = found || bytes.Contains(data, []byte(text))
			}
			return nil
		})
	}
	return found
}

// decideIn gives an ID of two tenants its outcomes in one segment, whose keys are those of a period.
func (d *drill) decideIn(period int64, id string) uint64 {
	f := store.Finish{Period: store.Period{Time: period}}
	for _, tenant := range []string{"leaver", "stayer"} {
		r := request(id, d.version)
		r.Header.Key.Tenant = tenant
		storetest.AcceptPatiently(d.ctx, d.client, r, d.version)
		f.Outcomes = append(f.Outcomes, store.Outcome{Header: r.Header})
		f.Sections = append(f.Sections, bytes.Repeat(fmt.Append(nil, tenant, "'s rows of ", period), 5))
	}
	return must(d.client.Finish(d.ctx, f))
}

// disposeAndCheck expires a period and erases a tenant. settle is called before either, and elsewhere lists any other folders with copies.
func (d *drill) disposeAndCheck(settle func(), elsewhere func() []string) {
	d.decideIn(1, "once")
	expired := d.decideIn(1, "twice")
	must(d.client.Finish(d.ctx, store.Finish{Notices: [][]byte{{1}}, Expiry: store.Position{Segment: expired}}))
	again := d.decideIn(2, "twice")
	settle()
	backup, rollBack := d.newBackup(), d.backUp(2)
	has := func(text string) bool {
		return hasText(text, append(elsewhere(), backup, d.nodes[0].Data, d.nodes[1].Data, d.nodes[2].Data)...)
	}
	for i, step := range []struct {
		store.Disposal
		gone string
	}{{store.Disposal{Before: 2}, "rows of 1"}, {store.Disposal{Before: 2, Erased: []string{"leaver"}}, "leaver's rows"}} {
		if !has(step.gone) {
			d.t.Errorf("the %s went early", step.gone)
		}
		must(d.client.Keyring(d.ctx, store.Keyring{ID: 1, Serial: uint64(i + 1), Disposal: step.Disposal}))
		rollBack()
		d.start(2)
		d.awaitRedundant()
		check(d.takeBackup(backup))
		eventually(d.t, "the "+step.gone+" are gone", func() bool { return !has(step.gone) })
	}
	d.wipe(1)
	d.start(1)
	d.awaitRedundant()
	credentials := must(rpc.LoadCredentials(d.config("admin")))
	defer credentials.Close()
	keys := []store.Key{{Tenant: "stayer", ID: "claim-once"}, {Tenant: "stayer", ID: "claim-twice"}}
	for _, peer := range credentials.Stores() {
		eventually(d.t, "its index has only the ID that was used again", func() bool {
			got, err := builtin.ArchivedCall.Call(d.ctx, credentials, peer, &keys)
			return err == nil && !(*got)[0].Known() && (*got)[1].Segment == again
		})
	}
	if s := d.segment(again); !bytes.HasPrefix(s.Sections[1], []byte("stayer's rows of 2")) || !d.soundBackup(backup) {
		d.t.Errorf("the backup is damaged, or the segment that stays has %q", s.Sections)
	}
	d.stop(d.all()...)
	for i := range d.nodes {
		if f := d.fsck(i, archive.Inventory{}); len(f.Problems) > 0 || f.Results != 6 {
			d.t.Errorf("fsck found %+v", f)
		}
	}
}

func TestWhatTheKeyringCannotReadIsDeletedFromEveryCopy(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	d.disposeAndCheck(d.awaitRedundant, func() []string { return nil })
}
