package main

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/admin/access"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// report says what a restore has undone, and what the operator must do next.
func (r *restoration) report(result map[string]any) {
	con, m, when := r.con, r.backup, r.backup.Time.Format(time.RFC3339)
	keptLater := r.head > m.Inventory.Head.Number
	undone, freed := "all that came after "+when+" is undone", "IDs used since then are free."
	if keptLater {
		con.note("The bucket had outcomes from after the backup, up to segment %d. Those are kept, and their IDs stay spent.", r.head)
		undone, freed = "all else that came after "+when+" is given up", "The IDs of requests that had no outcome are free."
	}
	switch {
	case r.isOwn():
		con.note("warning: %s. Check the active versions. %s "+
			"Revocations, erasures and limits stay, if you made them on this machine, or if this folder, the old data or a gateway's disk has them.", undone, freed)
		if r.tokens != nil {
			working := access.Working(r.Dir, r.tokens)
			result["tokens"] = working
			con.note("These tokens work again, so revoke any that should not: %s.", cmp.Or(strings.Join(working, ", "), "none"))
		}
	case r.KeepTokens:
		con.note("The cluster goes on from another's backup of %s, and takes its tenants' tokens, but no other token or certificate. Switch that one off for good. "+
			"Revoke again any token that was revoked since. `token revoke TENANT.kept` ends only a tenant's old first token. "+
			"The tenants need the log's key and ca.pem from the new cluster's folder.", when)
	default:
		con.note("The cluster goes on from another's backup of %s, and takes none of its tokens or certificates. Switch that one off for good. "+
			"The tenants need their tokens, the log's key and ca.pem from the new cluster's folder.", when)
	}
	if result["lost_from"] = m.Time; m.Locked != nil && !keptLater {
		con.note("Whatever was accepted from %s on is lost, which is the last %v. Ask the tenants to send it again: its IDs are free.",
			when, time.Since(m.Time).Round(time.Second))
	}
	if m.Locked != nil && r.stores != nil {
		con.note("The stores serve old results from the backup's bucket while they copy them, so give them its keys. Keep the backup until `status` no longer asks for that.")
	}
	if len(m.RestoredWithout) > 0 {
		result["losses"] = m.RestoredWithout
		con.note("warning: the backup was not whole:\n%s", strings.Join(m.RestoredWithout, "\n"))
	}
	warnOfUndoneDeletions(con)
	if r.Since.Merge(*cmp.Or(r.tokens, new(store.Tokens))); m.Locked != nil {
		warnOfLaterErasures(con, r.held, r.Since)
	}
	for _, tenant := range r.erasures.Doubtful {
		con.note("warning: release 0.2.0 erased %s, and may have added it again before this backup. If it did not, run `tenant erase` again.", tenant)
	}
	if last := m.Beyond(); last > 0 {
		con.note("warning: the backup's folder also has segments up to %d, from an update that was interrupted. They were not restored, "+
			"and may be the last copies of their results: keep the folder, and write later backups to a new one.", last)
	}
	next := "Start every node."
	if result["needs_migration"] = r.held.Format < store.CurrentFormat; r.held.Format < store.CurrentFormat {
		next = "The backup is of an earlier release. Once all the storage is restored, run `sliceproof store migrate`, and then start the nodes."
	} else if r.stores != nil {
		next = "Restore the stores on any other hosts, and then start every node."
	}
	con.result(result, "Restored %d segments. %s", r.head, next)
}

// warnOfLaterErasures is the operator's chance to refuse an intruder's erasures, which the old nodes' disks may have passed on.
func warnOfLaterErasures(con *console, backup *store.Contents, known store.Tokens) {
	later := slices.DeleteFunc(known.Erased(), func(tenant string) bool { return backup.Tokens.Revoked[store.ErasedEntry(tenant)] })
	if slices.Sort(later); len(later) > 0 {
		con.note("warning: these tenants were erased after the backup, and will be again once the nodes start: %s. If an intruder may have done that, "+
			"start nothing. Restore on a clean machine, into a cluster that is laid out without --from.", strings.Join(later, ", "))
	}
}

func warnOfLaterLimits(con *console, backup *store.Contents, known store.Tokens) {
	if later := slices.Sorted(maps.Keys(known.Beyond(backup.Tokens).Limits)); len(later) > 0 {
		con.note("warning: the limits of these tenants and models changed after the backup, and only what restricts is kept of that: %s.", strings.Join(later, ", "))
	}
}

// warnOfUndoneDeletions ends a command that may have taken the cluster back to before an erasure or an expiry.
func warnOfUndoneDeletions(con *console) {
	con.note("The cluster erases again each tenant whose erasure is still recorded anywhere. If every such record was lost, run `tenant erase` again.")
	con.note("Any outcomes that had expired may be back too. They are deleted again only if this cluster has a retention.")
}
