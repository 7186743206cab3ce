package main

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/sliceproof/sliceproof/internal/tool/audit"
)

func (c *auditCmd) describe(r *audit.Report) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, v := range r.Versions {
		fmt.Fprintf(table, "model %v\n  verified\t%d\n  tenants\t%d\n", v.Commitment, v.Verified, len(v.Tenants))
		if !v.First.IsZero() {
			fmt.Fprintf(table, "  failed\t%d\n  period\t%s to %s\n", v.Failed, v.First.Format(time.RFC3339), v.Last.Format(time.RFC3339))
		}
	}
	table.Flush()
	for _, p := range r.Problems {
		fmt.Fprintf(&text, "PROBLEM %s\n", p)
	}
	if more := r.ProblemCount - len(r.Problems); more > 0 {
		fmt.Fprintf(&text, "and %d more\n", more)
	}
	fmt.Fprintf(&text, "Results verified: %d. Problems: %d.", r.Verified, r.ProblemCount)
	if r.Saturated > 0 {
		first := r.SaturatedResults[0]
		fmt.Fprintf(&text, "\nResults that are marked, and whose outputs may mean nothing: %d, such as %s of %q.", r.Saturated, first.ID, first.Tenant)
	}
	if r.Repeats > 0 {
		first := r.RepeatedIDs[0]
		fmt.Fprintf(&text, "\nIDs that a tenant had scored more than once, counting each job's lines by their own IDs: %d, such as %s of %q.", r.Repeats, first.ID, first.Tenant)
	}
	if r.Claims != nil {
		fmt.Fprintf(&text, "\nResults that are of their claims: %d. Claims with no result: %d.", r.Claims.Tied, r.Claims.Unscored)
	}
	if r.Claims != nil && r.Claims.Renamed > 0 {
		first := r.Claims.RenamedIDs[0]
		fmt.Fprintf(&text, "\nIDs whose values were scored under another ID too: %d, such as %s and %s of %q.", r.Claims.Renamed, first.ID, first.SameAs, first.Tenant)
	}
	if !r.WitnessedAt.IsZero() {
		fmt.Fprintf(&text, "\nThe verified results were in the log by %s, on the witness's word.", r.WitnessedAt.Format(time.RFC3339))
	}
	if r.Rows != "" {
		fmt.Fprintf(&text, "\nThe verified results are in %s.", r.Rows)
	}
	if r.Copies > 0 {
		fmt.Fprintf(&text, "\nReceipts for a request that was already counted: %d.", r.Copies)
	}
	if len(r.ScoreFiles) > 0 {
		fmt.Fprintf(&text, "\nFiles of scores that were compared with the receipts: %s.", briefList("%q", r.ScoreFiles))
	}
	if r.Unlisted > 0 {
		fmt.Fprintf(&text, "\nReceipts whose scores are in none of those files, as after a run that was interrupted or wrote its scores elsewhere: %d.", r.Unlisted)
	}
	if r.Refused > 0 {
		first := r.RefusedIDs[0]
		fmt.Fprintf(&text, "\nRows that say that a request was refused, though its ID has a receipt: %d, such as %s of %q. Ask what else was sent under those IDs.", r.Refused, first.ID, first.Tenant)
	}
	if r.Acceptances > 0 {
		fmt.Fprintf(&text, "\nAcceptances that have their outcome: %d.", r.Acceptances)
	}
	if r.DeletedAcceptances > 0 {
		fmt.Fprintf(&text, "\nAcceptances that can't be checked, since the log records a later erasure or expiry: %d.", r.DeletedAcceptances)
	}
	for _, s := range r.Switches {
		fmt.Fprintf(&text, "\nAt %s, %s was switched to %v for %s.", s.Time.Format(time.RFC3339), s.Name, s.Commitment, cmp.Or(strings.Join(s.Tenants, ", "), "all"))
	}
	for _, l := range r.Losses {
		at := l.Time.Format(time.RFC3339)
		if l.Last == 0 {
			fmt.Fprintf(&text, "\nLOSS At %s the operator gave up the inputs of some lines of a job of %q.", at, l.Tenant)
		} else if fmt.Fprintf(&text, "\nLOSS At %s the operator gave up segments %d to %d, whose outcomes can't be verified.", at, l.First, l.Last); l.FreesIDs {
			text.WriteString(" Their IDs may have been used again.")
		}
	}
	if r.Expired > 0 {
		fmt.Fprintf(&text, "\nOutcomes that have expired, under a retention of at least %v: %d.", time.Duration(r.Retention*float64(time.Second)), r.Expired)
	}
	if r.Erased > r.Expired {
		fmt.Fprintf(&text, "\nOutcomes of erased tenants, which can't be verified: %d. They are of %q.", r.Erased-r.Expired, r.ErasedTenants)
	}
	if r.Unowned > 0 {
		fmt.Fprintf(&text, "\nOf those, release 0.1.0 logged %d with no owner, so only the operator says whose they were.", r.Unowned)
	}
	if r.Earlier > 0 {
		fmt.Fprintf(&text, "\nOutcomes that no earlier audit saw, and that are dated before the period: %d.", r.Earlier)
	}
	if r.Misdated > 0 {
		fmt.Fprintf(&text, "\nOutcomes whose dates are in doubt, because the clocks went back, and that another period may count too: %d.", r.Misdated)
	}
	for _, number := range r.Restores {
		fmt.Fprintf(&text, "\nThe cluster was restored before segment %d, and may have lost outcomes then.", number)
	}
	if r.Segments.Last > 0 {
		fmt.Fprintf(&text, "\nSegments read: %d to %d.", r.Segments.First, r.Segments.Last)
	}
	if c.PeriodOnly && r.Segments.First > 1 {
		text.WriteString(" Whether one of their IDs also has an earlier outcome was not checked: for that, leave out --period-only.")
	}
	if r.Checkpoint != "" {
		fmt.Fprintf(&text, "\nKeep the lines below in a file, for the next audit's --checkpoint.\n%s", strings.TrimSuffix(r.Checkpoint, "\n"))
	}
	if r.Head != nil {
		fmt.Fprintf(&text, "\nKeep this for the next audit: --head %v", r.Head)
	}
	return text.String()
}
