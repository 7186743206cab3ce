package store

import (
	"context"
	"errors"
	"time"
)

// backupName is that of a cached value. It only feeds the status and an alert.
const backupName = "last-backup"

// NoteBackup records that a backup holds all from before some time.
func NoteBackup(ctx context.Context, s Models, at time.Time) error {
	return s.PutCached(ctx, Digest{}, backupName, at.UTC().AppendFormat(nil, time.RFC3339))
}

// LastBackup returns the time that NoteBackup was given, or zero.
func LastBackup(ctx context.Context, s Models) (time.Time, error) {
	text, err := s.Cached(ctx, Digest{}, backupName)
	if errors.Is(err, ErrNotFound) {
		return time.Time{}, nil
	} else if err != nil {
		return time.Time{}, err
	}
	return time.Parse(time.RFC3339, string(text))
}
