package submit

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
)

// ErrWhichTenant means that a folder has an ID for several tenants.
var ErrWhichTenant = errors.New("choose with --tenant")

// FindReceipt returns the entry for an ID in a folder, or in one job's list there. The tenant may be empty.
// Of a folder it gives none that belongs to an earlier job of the same name.
func FindReceipt(path, tenant, id string) (*receiptdir.Reader, *receiptdir.Entry, error) {
	dir := path
	list, oneList := strings.CutSuffix(filepath.Base(path), receiptdir.PackedSuffix)
	if oneList {
		dir = filepath.Dir(path)
	}
	folder, err := receiptdir.Read(dir)
	if err != nil {
		return nil, nil, err
	}
	entries := folder.All()
	if oneList {
		entries = folder.Packed(list)
	}
	byList := map[string]*receiptdir.Entry{}
	var found *receiptdir.Entry
	var unread error
	for e, err := range entries {
		if unread = cmp.Or(unread, err); err != nil || e.ID != id || e.Tenant != cmp.Or(tenant, e.Tenant) {
			continue
		}
		if found != nil && found.Tenant != e.Tenant {
			return nil, nil, fmt.Errorf("both %q and %q have that ID: %w", found.Tenant, e.Tenant, ErrWhichTenant)
		}
		found, byList[e.List] = e, e
	}
	if found == nil {
		return nil, nil, errors.Join(fmt.Errorf("%s holds no receipt for %q", path, id), unread)
	}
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
