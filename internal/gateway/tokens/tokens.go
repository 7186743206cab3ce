// Package tokens tells a gateway who holds a bearer token, what that tenant's limits are, and which
// provers have been revoked.
//
// It promises that a revocation, once saved, outlasts a restart, even while the stores can't be
// reached.
package tokens

import (
	"errors"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/durable"
	"github.com/sliceproof/sliceproof/internal/pki"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// These stand where a tenant's name would. No tenant's name has a space.
const (
	Admin = "the admin"
	// Unsure holds a token that the gateway can neither take nor refuse for good.
	Unsure = "not sure"
)

// A Table has the tokens of the configuration, with the changes that the stores hold.
//
// A gateway that can't reach a quorum must still serve outcomes, so it keeps the changes in a file.
// Four rules keep a restart in such an outage from undoing any that a caller has seen:
//
//  1. A revoked token is Unsure until the file has been replaced, or else removed.
//  2. Without a sound file, every tenant's token is Unsure until the stores have answered.
//  3. Until then, so is any token that the file doesn't have.
//  4. A new token is Unsure until the file has it, or else has been removed. With no file to begin with, rule 2 covers the stores' first answer.
//
// Merge, HearFromOne, AskOthers, NoteRetired, RetiredKeys, AddTo, Save, Finish, Tenants and Has are for one goroutine. The other methods are safe for concurrent use.
type Table struct {
	// WriteFile is durable.WriteFile, except in a test of a disk that hangs.
	WriteFile func(path string, parts ...[]byte) error
	// Patience is how long Save waits for a write that it begins. No later revocation is read meanwhile.
	Patience time.Duration

	config  *cluster.Config
	keys    func() *pki.Keys // which name the admin's tokens
	changes store.Tokens
	// settled are the revoked tokens that no restart could bring back.
	settled map[string]bool
	// kept are the issued tokens that no restart could forget, while it took the others for valid.
	kept    map[string]string
	loaded  bool // whether there was a file
	heard   bool // whether the stores have answered
	unsaved bool // whether changes has more than the file, and than the write in progress
	writing *write
	tenants map[string]bool
	inForce atomic.Pointer[view]
	// asked says that AskOthers has run, and answered that a store which serves outcomes was among those who answered it.
	asked, answered bool
	blind           atomic.Bool // whether asked and not answered, as of the last Save
	// asking names those whom AskOthers has called, and whose answers it has yet to take.
	asking  map[string]bool
	answers chan answer
}

// A view never changes.
type view struct {
	// holders is by a token's hash. Looking one up takes a time that says nothing
	// useful about any token.
	holders map[string]string
	other   string // the holder of any other token
	revoked map[string]bool
	limits  map[string]store.Limits
}

// Load reads the changes that were last saved, and puts them into force.
func Load(config *cluster.Config, keys func() *pki.Keys) *Table {
	t := &Table{WriteFile: durable.WriteFile, Patience: slowWrite, config: config, keys: keys}
	var saved store.Tokens
	data, err := os.ReadFile(t.Path())
	t.loaded = err == nil && decode(data, &saved)
	if t.loaded {
		t.changes.Merge(saved)
	}
	t.settled, t.kept = maps.Clone(t.changes.Revoked), maps.Clone(t.changes.Issued)
	t.apply()
	return t
}

// Path is the file of saved changes. It is this cluster's own, or a new one laid out in the same
// place would take over the old one's tokens.
func (t *Table) Path() string {
	return filepath.Join(t.config.Data, "tokens-"+t.config.Cluster+".json")
}

// apply puts the changes into force.
func (t *Table) apply() {
	v := &view{holders: map[string]string{}, revoked: maps.Clone(t.changes.Revoked), limits: maps.Clone(t.changes.Limits)}
	tenants := map[string]bool{}
	add := func(hash, tenant string) {
		switch {
		case t.settled[hash]:
			v.holders[hash] = ""
		case t.changes.Revoked[hash], !t.loaded && !t.heard:
			v.holders[hash] = Unsure
		default:
			v.holders[hash], tenants[tenant] = tenant, true
		}
	}
	for tenant, hash := range t.config.Tenants {
		add(hash, tenant)
	}
	for hash, tenant := range t.changes.Issued {
		if receipt.CheckID(tenant) == nil { // or whoever can write to the stores could name the Admin
			add(hash, tenant)
			if t.kept[hash] == "" && v.holders[hash] == tenant {
				v.holders[hash] = Unsure
			}
		}
	}
	if !t.heard {
		v.other = Unsure
	}
	t.inForce.Store(v)
	t.tenants = tenants
}

// Tenants counts those who have a valid token.
func (t *Table) Tenants() int { return len(t.tenants) }

// Has reports whether a tenant, or the Admin, has a valid token.
func (t *Table) Has(holder string) bool { return holder == Admin || t.tenants[holder] }

// Heard reports whether the stores have answered since the gateway started.
func (t *Table) Heard() bool { return t.inForce.Load().other != Unsure }

// MayRead reports whether the gateway may call the stores for a tenant. Its file may be an old one, so it first waits for
// the database, or any one store that serves outcomes, to tell of its revocations. Until one answers, there is nothing to read anyway.
func (t *Table) MayRead() bool { return t.Heard() || !t.blind.Load() }

// Limits returns a tenant's limits.
func (t *Table) Limits(tenant string) store.Limits { return t.inForce.Load().limits[tenant] }

// Merge takes in the stores' answer, and reports whether it was news. Save puts it into force.
func (t *Table) Merge(changes store.Tokens) bool {
	if !t.changes.Merge(changes) && t.heard {
		return false
	}
	if !t.loaded && !t.heard {
		t.kept = maps.Clone(t.changes.Issued)
	}
	t.heard, t.unsaved = true, true
	return true
}

// NoteRetired adds the keys that the gateway's keys.json lists as retired, for Save and AddTo.
func (t *Table) NoteRetired() {
	retired := map[string]bool{}
	for _, notice := range t.keys().Retired {
		retired[store.RetiredKey(notice)] = true
	}
	t.revoke(retired)
}

func (t *Table) revoke(revoked map[string]bool) {
	// A file that held only these would be taken for all that the stores know.
	if t.changes.Merge(store.Tokens{Revoked: revoked}) && (t.loaded || t.heard) {
		t.unsaved = true
	}
}

// RetiredKeys returns the notices of those that the table knows of.
func (t *Table) RetiredKeys() []string { return t.changes.RetiredKeys() }

// AddTo adds the changes that the table knows of to the stores' answer, and reports whether that lacked any.
func (t *Table) AddTo(answer *store.Tokens) bool { return answer.Merge(t.changes) }

// Caller returns the holder of r's token, or "".
func (t *Table) Caller(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if token = strings.TrimSpace(token); token == "" || !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	v, hash := t.inForce.Load(), cluster.HashToken(token)
	if slices.Contains(t.keys().AdminTokens, hash) {
		return Admin
	}
	if holder, ok := v.holders[hash]; ok {
		if holder != "" && !t.keys().CanSign() {
			return Unsure
		}
		return holder
	}
	return v.other
}

// UnlessRevoked keeps revoked provers from h. They need nothing else taken away: the
// stores refuse every prover, and a boundary is served only to one that knows its hash.
func (t *Table) UnlessRevoked(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch from, v := rpc.Caller(r), t.inForce.Load(); {
		case from.Role == cluster.Prover && v.revoked[store.RevokedProver(from.Name)]:
			w.WriteHeader(http.StatusForbidden)
		case from.Role == cluster.Prover && v.other == Unsure:
			// The file may be missing or old. No time is lost, since a scheduler needs the stores too.
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			h.ServeHTTP(w, r)
		}
	})
}

// slowWrite is how long a write may take before Save reports it.
const slowWrite = 3 * time.Second

var errStillSaving = errors.New("the disk has yet to finish the write")

// A write is an attempt to replace the file. Its results are set once done is closed.
type write struct {
	revoked map[string]bool
	issued  map[string]string
	begun   time.Time
	done    chan struct{}
	err     error
	removed bool
}

// Save puts the changes into force, and writes them to disk unless they are there already. If the disk hangs, Save
// returns, and a later call takes the write's result. Later changes come into force meanwhile.
func (t *Table) Save() error {
	defer t.blind.Store(t.asked && !t.answered)
	if t.unsaved {
		t.apply()
	}
	patience := t.Patience
	if t.writing != nil {
		patience = time.Millisecond
	} else if t.unsaved {
		t.writing, t.unsaved = t.startWrite(), false
	} else {
		return nil
	}
	w := t.writing
	select {
	case <-w.done:
	case <-time.After(patience):
		if time.Since(w.begun) < slowWrite {
			return nil
		}
		return errStillSaving
	}
	t.writing, t.unsaved = nil, t.unsaved || w.err != nil
	if w.err == nil || w.removed {
		t.settled, t.kept = w.revoked, w.issued
		t.apply()
	}
	return w.err
}

// Finish waits for a write that Save has left in progress, and then writes what the file still lacks. It gives up at the limit.
func (t *Table) Finish(limit time.Duration) {
	late := time.After(limit)
	if w := t.writing; w != nil {
		select {
		case <-w.done:
			if w.err != nil {
				t.unsaved = true
			}
		case <-late:
			return
		}
	}
	if t.unsaved {
		select {
		case <-t.startWrite().done:
		case <-late:
		}
	}
}

func (t *Table) startWrite() *write {
	w := &write{revoked: maps.Clone(t.changes.Revoked), issued: maps.Clone(t.changes.Issued), begun: time.Now(), done: make(chan struct{})}
	data, err := encode(t.changes)
	go func() {
		defer close(w.done)
		if w.err = err; err == nil {
			w.err = t.WriteFile(t.Path(), data)
		}
		w.removed = w.err != nil && t.remove()
	}()
	return w
}

// remove reports whether the file is gone for good. A full disk still allows that.
func (t *Table) remove() bool {
	os.Remove(t.Path())
	_, err := os.Lstat(t.Path())
	if !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	err = durable.SyncDir(t.config.Data)
	return err == nil || errors.Is(err, fs.ErrNotExist)
}
