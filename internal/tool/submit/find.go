package submit

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
)

// ErrWhichTenant means that a folder has an ID for several tenants.
var ErrWhichTenant = errors.New("choose with --tenant")

// ErrWhichJob means that a claim's own ID is that of a line in several jobs.
var ErrWhichJob = errors.New("give one of those IDs")

func wholeIDs(entries []*receiptdir.Entry) string {
	var ids []string
	for _, e := range entries {
		ids = append(ids, e.ID)
	}
	slices.Sort(ids)
	return strings.Join(slices.Compact(ids), ", ")
}

// FindReceipt returns the entry for an ID in a folder, or in one job's list there. The tenant may be empty. If no lone
// request has the ID, a job's line may, without the job's name.
// Of a folder it gives none that belongs to an earlier job of the same name.
func FindReceipt(path, tenant, id string) (*receiptdir.Reader, *receiptdir.Entry, error) {
	dir := path
	list, oneList := strings.CutSuffix(filepath.Base(path), receiptdir.PackedSuffix)
	if oneList {
		dir = filepath.Dir(path)
	}
	if !oneList {
		list = ""
	}
	folder := receiptdir.Look(dir)
	entries, unread := folder.Find(list, id)
	entries = slices.DeleteFunc(entries, func(e *receiptdir.Entry) bool { return e.Tenant != cmp.Or(tenant, e.Tenant) })
	if slices.ContainsFunc(entries, func(e *receiptdir.Entry) bool { return e.ID == id }) {
		entries = slices.DeleteFunc(entries, func(e *receiptdir.Entry) bool { return e.ID != id })
	} else if len(entries) > 0 && unread != nil {
		return nil, nil, fmt.Errorf("the claim was scored as %s, and perhaps in a job whose list can't be read, so give its whole ID: %w", wholeIDs(entries), unread)
	}
	if len(entries) == 0 {
		return nil, nil, errors.Join(fmt.Errorf("%s holds no receipt for %q", path, id), unread)
	}
	found, byList := entries[len(entries)-1], map[string]*receiptdir.Entry{}
	for _, e := range entries {
		if e.Tenant != found.Tenant {
			return nil, nil, fmt.Errorf("both %q and %q have that ID: %w", e.Tenant, found.Tenant, ErrWhichTenant)
		}
		if byList[e.List] = e; e.ID != found.ID {
			return nil, nil, fmt.Errorf("the claim was scored in several jobs, as %s: %w", wholeIDs(entries), ErrWhichJob)
		}
	}
	id = found.ID
	job, _, isLine := strings.Cut(id, "/")
	if oneList || !isLine {
		return folder, found, nil
	}
	jobs, _, err := peekSentJobs(dir, found.Tenant)
	if err != nil {
		return nil, nil, err
	}
	name, _ := splitJobID(job)
	latest, sent := jobs.latest[job]
	_, named := jobs.latest[jobID(name, 0)]
	if e := byList[listName(&latest.JobSubmission)+receiptdir.PackedSuffix]; sent && e != nil {
		return folder, e, nil
	}
	if named || len(byList) > 1 {
		return nil, nil, fmt.Errorf("the name %s has been used for several jobs, and the receipt for %q may be an earlier one's: "+
			"in place of the folder, give the list that you mean, such as %s", job, id, filepath.Join(dir, found.List))
	}
	return folder, found, nil
}
