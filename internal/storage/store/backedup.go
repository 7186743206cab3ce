package store

import (
	"context"
	"errors"
	"time"
)

// A BackupKind is the name of a cached value, which has the time of the last such backup. It only feeds the status and the alerts.
type BackupKind string

const (
	// AnyBackup is noted by each.
	AnyBackup BackupKind = "last-backup"
	// FollowingBackup is noted by `backup --follow`, which is expected to come again within minutes.
	FollowingBackup BackupKind = "last-following-backup"
)

// NoteBackup records that a backup holds all from before some time. The zero time says that no more such backups are expected.
func NoteBackup(ctx context.Context, s Models, kind BackupKind, at time.Time) error {
	return s.PutCached(ctx, Digest{}, string(kind), at.UTC().AppendFormat(nil, time.RFC3339))
}

// LastBackup returns the time that NoteBackup was given, or zero.
func LastBackup(ctx context.Context, s Models, kind BackupKind) (time.Time, error) {
	text, err := s.Cached(ctx, Digest{}, string(kind))
	if errors.Is(err, ErrNotFound) {
		return time.Time{}, nil
	} else if err != nil {
		return time.Time{}, err
	}
	return time.Parse(time.RFC3339, string(text))
}
