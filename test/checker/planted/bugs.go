package planted

import (
	"fmt"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// pause widens a race, as a busy machine might, so that a run is certain to bring it about.
// It needs importTime.
func pause(milliseconds int) string {
	return fmt.Sprintf("planted.Sleep(%d * planted.Millisecond)\n", milliseconds)
}

func importTime(file string) Edit {
	return Edit{file, "\nimport (\n", "\nimport (\nplanted \"time\"\n"}
}

const builtin, external = "internal/storage/store/builtin/", "internal/storage/store/external/"

const withJobs = "--faults=none --job-every=300ms"

// noWitness keeps a gateway from noticing that the database has lost commits. One that notices stops
// the cluster before a client can see a false answer.
var noWitness = Edit{external + "history.go", "cmp.Or(t.Old, known.contradiction(t))", "cmp.Or(t.Old)"}

// With these, neither kind of storage heeds the latest state that a gateway has seen, which would stop the cluster too.
var (
	noMark         = Edit{builtin + "server/lease.go", "gateway string, seen store.Mark) error {", "gateway string, seen store.Mark) error { seen = store.Mark{}"}
	noExternalMark = Edit{external + "lease.go", "seen store.Mark) (*store.Lease, error) {", "seen store.Mark) (*store.Lease, error) { seen = store.Mark{}"}
)

// replacesOpen has the state record a request over an open one with its ID.
var replacesOpen = Edit{builtin + "state/apply.go", "return known(c.Key) || hasRival", "t.delete(entryKey(c.Key))\nreturn hasRival"}

// With these, the state forgets a request as soon as it is decided.
var (
	noWindow        = Edit{builtin + "state/commands.go", "const window = 32", "const window = 0"}
	noUnsavedWindow = Edit{builtin + "server/finish.go", "c.Horizon = s.archive.SavedBy(c.Horizon)", ""}
)

// Bugs has at least one bug for each promise.
var Bugs = []Bug{{
	Name: "neighbours-score", Breaks: history.Verified, Run: "--faults=none",
	Story: "A gateway releases the score of the segment's first row, beside the right receipt.",
	Edits: []Edit{{"internal/role/gateway/results/outcome.go", "codes := b.row.Output",
		"s := b.batch\nrows, _ := s.Rows(s.Tenants[0])\ncodes := rows[0].Output"}},
}, {
	Name: "trusted-root", Breaks: history.Verified, Run: "--faults=none",
	Story: "Nobody verifies a stack, and the provers spoil every one.",
	Edits: []Edit{
		// A prover that cheats at random is mostly banned before it is given a stack.
		{"internal/role/prover/stack.go", "\tresult := &", "stack[len(stack)/2] ^= 1\nresult := &"},
		{"internal/role/scheduler/results.go", "membersOf(a), result.Data)\n", "membersOf(a), result.Data)\nheld, err = nil, nil\nfor range a.Members { held = append(held, true) }\n"},
		{"internal/role/scheduler/finish.go", "*proof.Sealed, err error) (*sealedStack, error) {\n", "*proof.Sealed, err error) (*sealedStack, error) {\nif err != nil { sealed, err = &proof.Sealed{Seal: s.Proof}, nil\n" +
			"for range s.Taken { sealed.Places = append(sealed.Places, receipt.Place{Kind: 1, Path: make([]receipt.Digest, 1)}) } }\n"},
		{"internal/role/scheduler/finish.go", "if i > 0 &&", "if i < 0 &&"},
		{"internal/role/scheduler/finish.go", "stack.verified, err = body.VerifySeal(shared, sealed.Seal)", ""},
		{"internal/role/gateway/results/result.go", "err = r.VerifySeal(", "_ = r.VerifySeal("},
	},
}, {
	Name: "last-writer-wins", Breaks: history.OneOutcome, Run: "--faults=none",
	Story: "Accepting a request doesn't look for an open one with its ID.",
	Edits: []Edit{
		{builtin + "server/accept.go", "taken := known.statuses[i].Known()", "taken := known.statuses[i].State == store.Decided"},
		replacesOpen,
	},
}, {
	Name: "second-record-counts", Breaks: history.OneOutcome, Run: "--faults=none --rate=200 --duration=30s",
	Story: "Of two rivals that race past the look for an open request, the later replaces the earlier.",
	Edits: []Edit{
		replacesOpen,
		{builtin + "server/accept.go", "\tvar result state.Result\n", pause(20) + "var result state.Result\n"},
		importTime(builtin + "server/accept.go"),
	},
}, {
	Name: "decided-again", Breaks: history.OneOutcome, Run: "--faults=none",
	Story: "A request that has left the replicated state is not looked for in the archive.",
	Edits: []Edit{
		noWindow, noUnsavedWindow,
		{builtin + "server/read.go", "l.statuses[i], outcomes = outcomes[0], outcomes[1:]", "_, outcomes = i, outcomes[1:]"},
		{builtin + "server/read.go", "if err == nil && !slices", "if false && err == nil && !slices"},
	},
}, {
	Name: "stale-read", Breaks: history.OneOutcome, Run: "--faults=wake-stores-late,partition-stores,split-brain,slow-some-disks --rounds=3",
	Story: "A store reads its own state without asking a quorum how far that must have come.",
	Edits: []Edit{
		{builtin + "server/read.go", "v.Sync(ctx)", "error(nil)"},
		// Or the gateways would keep to one store, which is seldom the one that lags.
		{builtin + "client.go", "int(c.preferred.Load())%n", "time.Now().Nanosecond()%n"},
	},
}, {
	// It shows only if the very next segment decides a request, and the clients follow one in ten that way.
	Name: "segment-skipped", Breaks: history.OneOutcome, Run: "--faults=none --duration=60s",
	Story: "A wait for many requests begins one segment too late.",
	Edits: []Edit{{"internal/role/gateway/core/lone.go", "co.results.Cursor()\n", "co.results.Cursor()\nr.After++\n"}},
}, {
	Name: "request-passed-over", Breaks: history.OneOutcome, Run: "--faults=none",
	Story: "Now and then the scheduler is not told of a request, which stays open.",
	Edits: []Edit{
		{builtin + "state/view.go", "\t\tif limit <= 0 {", "if key[8]%32 == 0 { return nil }\nif limit <= 0 {"},
	},
}, {
	// Both outcomes have the same bytes, so it is fsck that finds the second.
	Name: "horizon-ignored", Breaks: history.Recovery, Shows: "a second time", Run: "--faults=none --duration=45s --switch-every=0",
	Story: "A command that was held up until the horizon had passed its requests is applied, and accepts them again.",
	Edits: []Edit{
		noWindow, noUnsavedWindow,
		{builtin + "state/apply.go", "a.Checked < t.meta.Horizon", "false"},
		{builtin + "server/accept.go", "\tvar result state.Result\n", "planted.AfterFunc(15*planted.Second, func() { v.Propose(context.Background(), state.Command{Accept: command}) })\nvar result state.Result\n"},
		importTime(builtin + "server/accept.go"),
	},
}, {
	Name: "links-decide-twice", Breaks: history.Recovery, Shows: "a second time", Run: "--faults=none",
	Story: "A segment is chained to one that decides the same requests, as when a scheduler sends its results again.",
	Edits: []Edit{
		{"internal/storage/store/chain/chain.go", "if !p.mayPrecede(d.footprint) {", "if false {"},
		{builtin + "server/finish.go", "\thash := store.BodyHash(body)\n",
			"hash := store.BodyHash(body)\nif ctx.Value(0) == nil && len(f.Notices) == 0 { go s.finish(context.WithValue(ctx, 0, 0), f) }\n"},
	},
}, {
	Name: "segment-judged-unsynced", Breaks: history.Logged, Shows: "all that was signed for", Run: "--faults=none --duration=30s",
	Story: "A store that has not heard of an acceptance takes its outcome for one that decides nothing, and does not catch up first.",
	Edits: []Edit{
		{builtin + "server/finish.go", "case caughtUp:", "case caughtUp || true:\nerr = nil"},
		// A store seldom lags by as long as a proof takes.
		{builtin + "server/finish.go", "\t\t\t\treturn base, err\n", "if !caughtUp && hash[0] < 128 { clear(base.Statuses) }\nreturn base, err\n"},
	},
}, {
	Name: "rival-job-taken", Breaks: history.OneOutcome, Shows: "job-", Run: withJobs,
	Story: "Other lines under a job's name are answered as if they were the job.",
	Edits: []Edit{{"internal/role/gateway/intake/job.go", "first.Fingerprint != u.details.Fingerprint", "first.Fingerprint == store.Digest{}"}},
}, {
	Name: "line-repeated", Breaks: history.Contract, Shows: "with another ID", Run: withJobs,
	Story: "A job's results go on one line too early.",
	Edits: []Edit{{"internal/role/gateway/jobs/results.go", `q.Count("from", 0, 0)+1`, `max(1, q.Count("from", 0, 0))`}},
}, {
	Name: "all-jobs-cancelled", Breaks: history.OneOutcome, Shows: "before forty deadlines", Run: withJobs,
	Story: "Cancelling one job cancels the later ones too.",
	Edits: []Edit{
		{"internal/role/scheduler/feeder.go", "planned.Cancelled = j.Cancelled", "f.cancelled = f.cancelled || j.Cancelled\nplanned.Cancelled = f.cancelled"},
		{"internal/role/scheduler/feeder.go", "type feeder struct {", "type feeder struct {\ncancelled bool"},
	},
}, {
	Name: "half-a-file-taken", Breaks: history.OneOutcome, Shows: "BROKEN 92", Scene: "open-jobs.py calm",
	Story: "An upload that breaks off counts as a whole file.",
	Edits: []Edit{{"internal/role/gateway/jobfile/cut.go", "err := c.next(to)\n", "err := c.next(to)\nif err != nil { err = io.EOF }\n"}},
}, {
	Name: "cursor-skips", Breaks: history.Contract, Shows: "BROKEN 98", Scene: "open-jobs.py calm",
	Story: "A page that ends within a segment passes over the rest of it.",
	Edits: []Edit{{"internal/role/gateway/jobs/listing.go", "int(p.at.Rows) < all; !p.more {", "int(p.at.Rows) < all; true {"}},
}, {
	Name: "usage-overwritten", Breaks: history.Contract, Shows: "BROKEN 99", Scene: "open-jobs.py calm",
	Story: "A day's usage is that of its last segment.",
	Edits: []Edit{{builtin + "archive/tallies.go", "u.Plus(before)", "u"}},
}, {
	Name: "class-ignored", Breaks: history.Busy, Shows: "BROKEN 100", Scene: "open-jobs.py calm",
	Story: "Every job is recorded as bulk.",
	Edits: []Edit{{"internal/role/gateway/intake/job.go", "Class: u.Class, Accepted:", "Class: service.Bulk, Accepted:"}},
}, {
	Name: "sealers-in-one-zone", Breaks: history.Recovery, Shows: "no result without the zone", Scene: "open-jobs.py zones",
	Story: "Every sealer is dealt to the first zone, and the status does not count them.",
	Edits: []Edit{
		{"internal/node/deploy/layout.go", "c.Zone = p.Zones[i%len(p.Zones)]", "if c.Zone = p.Zones[i%len(p.Zones)]; c.Role == cluster.Sealer { c.Zone = p.Zones[0] }"},
		{"internal/role/gateway/status/nodes.go", " left[cluster.Sealer],", ""},
	},
}, {
	Name: "sealer-awaited", Breaks: history.Recovery, Shows: "with a sealer paused", Run: "--faults=pause-sealer --rounds=4 --stores=3",
	Story: "The scheduler sends every seal to the first sealer, whichever it has chosen.",
	Edits: []Edit{{"internal/role/scheduler/sealers/task.go", "attempt(ctx, s.Peer)",
		`attempt(ctx, func() cluster.Peer { p.mu.Lock(); defer p.mu.Unlock(); if first := p.sealers["sealer-1"]; first != nil { return first.Peer }; return s.Peer }())`}},
}, {
	Name: "old-ids-freed", Breaks: history.Retrievable, Shows: "BROKEN 81", Scene: "migration.py 1",
	Story: "The migration files old results under IDs that no gateway looks for.",
	Edits: []Edit{{"internal/storage/twin/twin.go", "\t\tif err = keys.Hide(", "o.Header.Key.ID += \".\"\nif err = keys.Hide("}},
}, {
	Name: "old-logs-kept", Breaks: history.Revocation, Shows: "BROKEN 109", Scene: "migration.py 1",
	Story: "A migrated store keeps the log that has old requests in the clear.",
	Edits: []Edit{{builtin + "server/twins.go", "os.Stat(marker); err == nil ||", "os.Stat(marker); err != nil ||"}},
}, {
	Name: "log-not-synced", Breaks: history.OneOutcome, Run: "--faults=blackout-with-open-work --rounds=3",
	Story: "A store acknowledges a request before it is on disk.",
	Edits: []Edit{
		{builtin + "consensus/storage.go", "batch.Commit(pebble.Sync)", "batch.Commit(pebble.NoSync)"},
		// Or the stores notice that their logs are short, and wait for an operator.
		{builtin + "voter/verify.go", "last < watermark {", "false {"},
		noMark,
	},
}, {
	Name: "disk-trusted", Breaks: history.OneOutcome, Run: "--faults=hide-keeper,start-keeper-last --rounds=3",
	Story: "A store votes at once with whatever log it finds, as plain Raft does.",
	Edits: []Edit{
		{builtin + "member/supervise.go", "\tvar readAgainAt time.Time\n", `if m.hasLog.Load() { m.lifecycle.Lock(); m.turnOn("", 0, m.floor); m.lifecycle.Unlock() }; var readAgainAt time.Time;`},
		noMark,
	},
}, {
	Name: "any-majority-recovers", Breaks: history.OneOutcome, Run: "--faults=hide-keeper,start-keeper-last --rounds=3 --stores=6",
	Story: "Any four of six stores recover without the others, however many of them have restarted.",
	Edits: []Edit{{builtin + "recovery/even.go", "inEveryMajority > mayHaveForgotten", "inEveryMajority >= mayHaveForgotten"}, noMark},
}, {
	Name: "six-wait-for-all", Breaks: history.Recovery, Run: "--faults=reboot-beside-silence --stores=6",
	Story: "Six stores wait for all of their number after a restart, as three do without a pact.",
	Edits: []Edit{{builtin + "recovery/even.go", "return present >= Majority(stores) &&", "return present == stores &&"}},
}, {
	Name: "archive-not-synced", Breaks: history.Retrievable, Run: "--faults=blackout --rounds=3",
	Story: "A segment counts as copied before it is on disk.",
	Edits: []Edit{{"internal/base/durable/durable.go", "errors.Join(fill(f), f.Sync(), f.Close())", "errors.Join(fill(f), f.Close())"}},
}, {
	Name: "redundant-too-soon", Breaks: history.Retrievable, Run: "--faults=wipe-in-turn,blackout --stores=3 --rounds=3",
	Story: "An emptied store copies slowly, and says that it has caught up before it has.",
	Edits: []Edit{
		{builtin + "copies/run.go", "\tvar saved []", "if s.peers.Incarnation().Counter == 0 { process.Sleep(ctx, 20*time.Second) }\nvar saved []"},
		{builtin + "copies/syncer.go", "\ts.Want(in, inventory)\n", "s.Want(in, inventory)\nreturn nil\n"},
	},
}, {
	Name: "cached-version", Breaks: history.Pinned, Run: "--faults=none --duration=30s --switch-every=2s",
	Story: "The stores take a gateway's word for the active version.",
	Edits: []Edit{
		{builtin + "server/accept.go", " && group[i].Since >= active[asked].Since", ""},
		{builtin + "state/apply.go", " || version.Model != c.Model || version.Since != c.Since", ""},
		// Or a gateway's word would be wrong for only a tenth of a second, in which a run may send nothing.
		{"internal/role/gateway/catalog/catalog.go", "\treturn active(c.Cached(), name, tenant)\n}",
			"newest := c.Cached()\ntime.AfterFunc(time.Second, func() { lagging = newest })\nreturn active(lagging, name, tenant)\n}\nvar lagging *store.Catalog"},
	},
}, {
	// This one was real.
	Name: "abandoned-switch", Breaks: history.Pinned, Run: "--faults=abandon-switch --switch-every=0",
	Story: "The stores make a switch that a later one has overtaken.",
	Edits: []Edit{{builtin + "state/apply.go", "u.After != nil && *u.After != active.Last(u.Name) {", "false {"}},
}, {
	Name: "canary-outlives-switch", Breaks: history.Pinned, Run: "--faults=none --duration=30s --switch-every=2s --canaries=1 --job-every=1s",
	Story: "A switch for all tenants leaves the canaries in place.",
	Edits: []Edit{{"internal/storage/store/catalog.go", "return strings.HasPrefix(slot,", "return false && strings.HasPrefix(slot,"}},
}, {
	Name: "held-up-switch", Breaks: history.Pinned, Run: "--faults=none --duration=30s --switch-every=2s --wave=0",
	Story: "Each attempt at one switch counts as new, so a copy that was held up undoes a later switch.",
	Edits: []Edit{
		{"internal/role/gateway/models/models.go", "\tswitch err := h.Stores.Activate(ctx, to); {",
			"go func(late store.Switch) { for range 3 {" + pause(3000) + "late.Nonce = rand.Text()\n" +
				"if now, err := h.Catalog.Fresh(context.Background()); err == nil { late.After = now.Active.Last(name) }\nh.Stores.Activate(context.Background(), late) } }(to)\n" +
				"switch err := h.Stores.Activate(ctx, to); {"},
		importTime("internal/role/gateway/models/models.go"),
	},
}, {
	Name: "never-busy", Breaks: history.Busy, Run: "--faults=none --on-time --rate=1500 --duration=50s --deadline=20s --width=2048 --layers=16 --versions=1 --provers=3 --prover-cores=1 --wave=0",
	Story: "A gateway spends room that it doesn't have.",
	Edits: []Edit{{"internal/role/scheduler/admission/admission.go", "; short > 0 {", "; false && short > 0 {"}},
}, {
	Name: "no-repair", Breaks: history.Recovery, Run: "--faults=damage-archives --rounds=6",
	Story: "A store notices damage, and doesn't repair it.",
	Edits: []Edit{
		{builtin + "copies/run.go", "range s.archive.Damage() {", "range []archive.Item{} {"},
		{builtin + "copies/run.go", "slices.DeleteFunc(s.archive.Damage(),", "slices.DeleteFunc([]archive.Item{},"},
	},
}, {
	Name: "ballast-kept", Breaks: history.Recovery, Run: "--faults=choke-disks",
	Story: "A store with no byte left holds on to its ballast.",
	Edits: []Edit{{builtin + "diskspace/diskspace.go", "if free < minReserve/4 {", "if false {"}},
}, {
	Name: "choked-and-crashing", Breaks: history.Recovery, Run: "--faults=choke-disks",
	Story: "A store gives up its ballast, and then exits once for a reason of its own.",
	Edits: []Edit{{builtin + "diskspace/diskspace.go", "\t\tos.Remove(path)\n", "if os.Remove(path) == nil { panic(\"a bug\") }\n"}},
}, {
	Name: "choked-and-silent", Breaks: history.Recovery, Run: "--faults=choke-disks",
	Story: "A store warns that it has no room, and then exits without saying why.",
	Edits: []Edit{{builtin + "diskspace/diskspace.go", "\t\tos.Remove(path)\n",
		"if os.Remove(path) == nil { println(`{\"level\":\"WARN\",\"error\":\"no space left on device\"}`); os.Exit(1) }\n"}},
}, {
	Name: "never-revoked", Breaks: history.Revocation, Shows: "refuses a revoked token", Run: "--faults=none --revoke-every=2s",
	Story: "A gateway learns of a revocation, and goes on taking the token.",
	Edits: []Edit{{"internal/role/gateway/tokens/tokens.go", "\t\tswitch {\n", "\t\tswitch {\ncase true:\nv.byHolder[e.holder] = e\n"}},
}, {
	Name: "no-lease", Breaks: history.Revocation, Shows: "had known as revoked", Run: "--faults=fill-gateway-disks",
	Story: "A gateway that reaches no store answers by the tokens on its disk, which has missed a revocation.",
	Edits: []Edit{
		{"internal/role/gateway/caller/caller.go", "lease != nil &&", "false &&"},
		{"internal/role/gateway/lease/memory.go", "Saved(h.Node)", "store.Tokens{Issued: Saved(h.Node).Issued}"},
	},
}, {
	Name: "tokens-turned-away", Breaks: history.Revocation, Shows: "turned a valid token away", Run: "--faults=restart-gateways-in-outage",
	Story: "A gateway that restarts before the stores answers 401 to the tokens that were added since it began.",
	Edits: []Edit{
		{"internal/role/gateway/lease/memory.go", "Saved(h.Node)", "store.Tokens{}"},
		{"internal/role/gateway/routes.go", " && (g.lease.Lost()", " && false && (g.lease.Lost()"},
	},
}, {
	Name: "models-forgotten", Breaks: history.Contract, Shows: "only its own models", Run: "--faults=kill-gateways --rounds=2",
	Story: "A gateway that restarts puts no limits into force.",
	Edits: []Edit{
		{"internal/role/gateway/lease/memory.go", "\th.mark = readFile", "h.Tokens.Restarted = !h.Tokens.All().Empty()\n\th.mark = readFile"},
		{"internal/role/gateway/tokens/tokens.go", "type Table struct {", "type Table struct {\nRestarted bool"},
		{"internal/role/gateway/tokens/limits.go", "(holder string) Limits {", "(holder string) Limits { if t.Restarted { return Limits{} }"},
	},
}, {
	Name: "rate-per-gateway", Breaks: history.Contract, Shows: "held to its rate", Run: "--faults=limit-tenant",
	Story: "Each gateway allows a tenant its whole rate.",
	Edits: []Edit{{"internal/role/gateway/rates/rates.go", "if counter == l.self {", "if true {"}},
}, {
	Name: "retired-connection-kept", Breaks: history.Revocation, Shows: "a retired authority", Run: "--faults=replace-keys --rounds=2 --stores=3",
	Story: "A node keeps the open connections of callers whose authority has been retired.",
	Edits: []Edit{
		{"internal/node/rpc/listener.go", "if !roots.Anchor(chains) {", "if !roots.Anchor(chains) && false {"},
		{"internal/node/rpc/listener.go", "!c.Keys().Trusted.Anchor(handshake.VerifiedChains)", "false"},
	},
}, {
	Name: "admin-token-kept", Breaks: history.Revocation, Shows: "a retired admin-token", Run: "--faults=replace-keys --stores=3",
	Story: "Retiring the admin's token leaves it in the gateways' keys.",
	Edits: []Edit{{"internal/node/deploy/rotate.go", "s.AdminTokens = []string{cluster.HashToken(k.layout.AdminToken)}", ""}},
}, {
	Name: "enrolment-token-kept", Breaks: history.Revocation, Shows: "a retired enrolment-token", Run: "--faults=replace-keys --stores=3",
	Story: "Retiring the enrolment token leaves it in the gateways' keys.",
	Edits: []Edit{{"internal/node/deploy/rotate.go", "s.EnrolmentTokens = []string{cluster.HashToken(k.layout.EnrolmentToken)}", ""}},
}, {
	Name: "stop-hangs", Breaks: history.Recovery, Shows: "stops cleanly", Run: "--faults=stop-workers",
	Story: "A gateway that is told to stop waits for a loop that never ends.",
	Edits: []Edit{{"internal/role/gateway/serve.go", "g.lease.Run(ctx)", "g.lease.Run(context.Background())"}},
}, {
	// This one and all that follow were real.
	Name: "log-blocks", Breaks: history.Recovery, Run: "--faults=stall-logs",
	Story: "A node waits for the reader of its log.",
	Edits: []Edit{{"internal/node/telemetry/log.go", "Write(lines []byte) (int, error) {\n", "Write(lines []byte) (int, error) {\nreturn l.w.Write(lines)\n"}},
}, {
	Name: "wall-clock-expiry", Breaks: history.OneOutcome, Run: "--faults=jump-all-clocks --rounds=2",
	Story: "Requests age by the scheduler's wall clock, and fail at two deadlines.",
	Edits: []Edit{{"internal/role/scheduler/plan/expiry.go", "p.clock.Since(p.counted); {\n\tcase p.noQuorum || passed > maxTick:\n\tcase p.holding:", "20 * p.clock.Now.Round(0).Sub(p.counted); {\ncase false:"},
		{"internal/node/wallclock/clock.go", "\town, offsets := c.offsets()\n", "\town, offsets := c.offsets()\nreturn own, nil\n"}},
}, {
	Name: "wrong-clock-trusted", Breaks: history.Retrievable, Run: "--faults=jump-scheduler-clock --rounds=5",
	Story: "A scheduler dates results by a clock that nobody else agrees with, so a period's audit misses them.",
	Edits: []Edit{{"internal/node/wallclock/clock.go", "\town, offsets := c.offsets()\n", "\town, offsets := c.offsets()\nreturn own, nil\n"}},
}, {
	// The stores were once like this.
	Name: "reads-wait-for-disks", Breaks: history.Busy, Run: "--faults=slow-all-disks --rate=100",
	Story: "Each read is a write, and each write has an fsync of its own.",
	Edits: []Edit{
		{builtin + "voter/voter.go", "{ return v.node.Sync(ctx) }", "{ _, err := v.Propose(ctx, state.Command{Batch: &state.Batch{}}); return err }"},
		{builtin + "consensus/storage.go", "\t\tif m.GetTerm() != 0 {\n", "for range m.Entries { n.config.DB.LogData(nil, pebble.Sync) }\nif m.GetTerm() != 0 {\n"},
	},
}, {
	Name: "four-versions", Breaks: history.Recovery, Shows: "the provers can't hold it", Run: "--faults=none --on-time --light --models=40 --layers=2 --width=16 --rate=35 --duration=100s --wave=0 --deadline=90s",
	Story: "Provers hold four versions, however small they are.",
	Edits: []Edit{{"internal/role/scheduler/plan/placement/placement.go", "len(s.versions) < duty.MaxLoads", "len(s.versions) < min(4, duty.MaxLoads)"}},
}, {
	Name: "checksums-unread", Breaks: history.Recovery, Run: "--faults=aim-running --rounds=20 --stores=3",
	Story: "A store believes whatever its archive's files say.",
	Edits: []Edit{
		{builtin + "archive/files.go", "func readExactly(path string, want Item) ([]byte, error) {",
			"func readExactly(path string, want Item) ([]byte, error) {\nif data, err := os.ReadFile(path); err == nil { return data[:max(0, len(data)-sha256.Size)], nil }"},
		{builtin + "archive/stubs.go", "func (w *walk) readExactly(want store.Head) (kept, error) {",
			"func (w *walk) readExactly(want store.Head) (kept, error) {\nif data, err := readExactly(w.dir.segment(want.Number), want); err == nil { h, _ := store.ParseHeading(data); return kept{Heading: h, data: data}, nil }"},
	},
}, {
	Name: "survivor-answers", Breaks: history.OneOutcome, Run: "--faults=go-on-and-return --rounds=2 --stores=3",
	Story: "A store that was left out of a go-on serves its archive before it has met the others.",
	Edits: []Edit{
		{builtin + "peers/peers.go", "case !s.confirmed:", "case false:"},
		// Or a gateway that has met the new incarnation would not believe it.
		{builtin + "incarnation/incarnation.go", "err = confirm(r.Context(), record.Incarnation, lastMet.Counter)", ""},
		// Nor would it have a lease from one store, or from stores that are behind its mark.
		{builtin + "lease.go", "2*len(confirming) <= len(stores)", "len(confirming) == 0"},
		{builtin + "lease.go", "2*(len(confirming)+awaited) <= len(stores)", "awaited == 0"},
		{"internal/role/gateway/lease/memory.go", "h.mark = readFile[store.Mark](h.path(\"mark\"))", ""},
	},
}, {
	Name: "backup-behind-state", Breaks: history.Retrievable, Run: "--faults=restore-last-backup --stores=3",
	Story: "A backup lacks segments that its state names, and passes fsck.",
	Edits: []Edit{
		{builtin + "archive/inventory.go", "Inventory{Head: c.Head, Files", "Inventory{Files"},
		// A restore would otherwise miss the segments, and refuse.
		{builtin + "admin/load.go", ", Start: c.Head}", "}"},
	},
}, {
	Name: "pack-not-read-back", Breaks: history.Retrievable, Run: "--hot=2s --faults=forget-packs --stores=3",
	Story: "A store deletes its segments once the cold bucket says that it has their pack.",
	Edits: []Edit{{builtin + "cold/cold.go", "back, err := t.ReadPack(ctx, p)", "back, err := segments, error(nil)"}},
}, {
	Name: "cold-ids-forgotten", Breaks: history.Retrievable, Run: "--hot=2s --faults=lose-cold-bucket,wipe-in-turn --stores=3",
	Story: "A store that catches up takes the stubs of cold segments, and does not index their IDs.",
	Edits: []Edit{
		noWindow, noUnsavedWindow,
		{builtin + "archive/archive.go", "\tm := progress{", "if k.stub != nil { e.Keys = nil }\nm := progress{"},
	},
}, {
	Name: "origin-kept", Breaks: history.Logged, Run: "--faults=restore-backup --rounds=4 --stores=3 --wave=0",
	Story: "After a restore the log signs another history under the same origin. This one was never real.",
	Edits: []Edit{{"internal/storage/translog/log.go", "incarnation.Counter == 1 &&", "incarnation.Counter > 0 &&"}},
}, {
	Name: "wall-clock-believed", Breaks: history.Retrievable, Shows: "is deleted early", Scene: "deletions.py retention",
	Story: "Retention takes a segment's age from the wall clocks, which all jump ahead. This one was never real.",
	Edits: []Edit{{"internal/storage/retention/ages.go", "now.Elapsed-by >= k.Vault.Retention", "now.Elapsed >= by"}},
}, {
	Name: "expired-outcome-served", Breaks: history.OneOutcome, Shows: "106", Scene: "deletions.py retention",
	Story: "A gateway serves what it has cached of an ID that has expired. This one was never real.",
	Edits: []Edit{{"internal/role/gateway/gateway.go", " Retention: stores,", ""}},
}, {
	Name: "erased-key-kept", Breaks: history.Revocation, Shows: "can still be read", Scene: "deletions.py erasure",
	Story: "An erasure is logged, and its key is not destroyed. This one was never real.",
	Edits: []Edit{{"internal/storage/vault/notices.go", "return ring.WithoutTenant(tenant)", "return ring"}},
}, {
	Name: "neighbour-erased", Breaks: history.Retrievable, Run: "--faults=erase-tenant --stores=3",
	Story: "An erasure deletes the wrong tenants' sections. This one was never real.",
	Edits: []Edit{{"internal/storage/store/disposal.go", "&& slices.Contains(d.Erased", "&& !slices.Contains(d.Erased"}},
}, {
	Name: "old-authority-forgotten", Breaks: history.Recovery, Run: "--faults=replace-keys --rounds=3 --stores=3",
	Story: "A tenant's copy of the authority outlasts two replacements, and not the third.",
	Edits: []Edit{{"internal/node/pki/authority.go", "maxCrossCertificates = 3", "maxCrossCertificates = 2"}},
}, {
	Name: "warning-ignored", Breaks: history.OneOutcome, Run: "--external --faults=cancel-commits",
	Story: "A commit whose wait for the standbys was cancelled counts as durable.",
	Edits: []Edit{
		{external + "postgres/commit.go", "notices[warningKey]; warned {", "notices[warningKey]; warned && false {"},
		noWitness, noExternalMark,
	},
}, {
	Name: "read-uncommitted", Breaks: history.OneOutcome, Run: "--external --faults=keep-deposed-primary",
	Story: "A transaction that writes nothing is not committed, so a deposed primary can answer it.",
	Edits: []Edit{{external + "postgres/commit.go", "\tt.Queue(`COMMIT`)", "if t.writes.Len() == 0 { t.Counter--; return nil }\n\tt.Queue(`COMMIT`)"}, noWitness, noExternalMark},
}, {
	Name: "old-database-believed", Breaks: history.Retrievable, Run: "--external --faults=lead-with-old-disk --rounds=2",
	Story: "Nobody compares the database with the bucket, or with what was seen of it before.",
	Edits: []Edit{noWitness, noExternalMark},
}}
