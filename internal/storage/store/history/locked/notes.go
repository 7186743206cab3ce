package locked

// This file is how one Writer tells another of damage.
//
// Suppose that a pack is damaged, and a run beside the follower reads everything and mends it. The follower goes on from its own memory, so its
// next manifest would name the damaged version again, and its checks read only a sample. So a Writer leaves a note of each version
// that it has found gone. Anybody with the bucket's keys can write a note, so a note only makes a Writer read that version.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	noteFolder = "notes/"
	// mostNotes bounds one Writer's, so that each update can list them. A check's listings show a wholesale loss anyway.
	mostNotes = 1000
)

func noteName(t tag) string { return fmt.Sprintf("%s%016x", noteFolder, uint64(t)) }

func (w *Writer) writeNotes(ctx context.Context) error {
	for key := range w.gone.tags.Range {
		if t := key.(tag); w.notesWritten < mostNotes && !w.noted.has(t) {
			if _, err := w.objects.PutLocked(ctx, noteName(t), []byte("gone"), w.locker.given); err != nil {
				return verdict(noteName(t), err)
			}
			w.noted.add(t)
			w.notesWritten++
		}
	}
	return nil
}

// readNotes has this update mend the noted versions that the Writer names, if they are indeed gone. It leaves to the next update what it can't read.
func (w *Writer) readNotes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	fresh := map[tag]bool{}
	for v, err := range w.objects.Versions(ctx, noteFolder) {
		var t tag
		if _, unnamed := fmt.Sscanf(v.Name, noteFolder+"%x", &t); err == nil && unnamed == nil && !w.noted.has(t) {
			fresh[t] = true
		}
	}
	if len(fresh) == 0 {
		return
	}
	isFresh := func(t tag) bool { return fresh[t] }
	c := checker{Backup: w.Backup, each: func([]byte) {}, f: new(Findings)}
	objects := slices.Concat(w.State, w.Blobs, w.Pages, w.Index, w.FirstTokens, slices.Collect(maps.Values(w.blobs)), w.index.parts())
	objects = slices.DeleteFunc(objects, func(object ref) bool { return !isFresh(object.tag()) })
	answered := inParallel(ctx, len(objects), atOnce, func(ctx context.Context, i int) error { return c.readObject(ctx, objects[i]) }) == nil
	for _, i := range w.hundredsWhere(func(h hundred) bool { return isFresh(h.Stubs.tag()) || slices.ContainsFunc(h.Packs, isFresh) }) {
		answered = answered && c.readHundred(ctx, i, isFresh) == nil
		if w.gone.hasAny(w.hundreds[i].Stubs) || slices.ContainsFunc(w.hundreds[i].Packs, w.gone.has) {
			w.mend([]int{i})
		}
	}
	for t := range fresh {
		if answered || w.gone.has(t) {
			w.noted.add(t)
		}
	}
}
