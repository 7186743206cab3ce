package keyring

import (
	"maps"
	"reflect"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Unite returns a record that reads what two of one cluster have written, though they may have parted ways. It has the generations
// of both, and lacks the keys that either has destroyed. That is base itself if the other adds nothing, or if either can't be opened.
func Unite(base, other store.Keyring, masters ...Key) store.Keyring {
	ring, master, locked := Open(base, masters...)
	more, _, otherLocked := Open(other, masters...)
	if locked != nil || otherLocked != nil || base.ID != other.ID {
		return base
	}
	united := ring.WithoutPeriods(other.Disposal.Before, other.Disposal.Inputs)
	for _, tenant := range other.Disposal.Erased {
		united = united.WithoutTenant(tenant)
	}
	if other.Disposal.Converted > base.Disposal.Converted {
		united = united.Converted(other.Disposal.Converted, other.PlainIDs)
	}
	united.secrets.Generations = maps.Clone(ring.secrets.Generations)
	maps.Copy(united.secrets.Generations, more.secrets.Generations)
	if len(united.secrets.Generations) == len(ring.secrets.Generations) && reflect.DeepEqual(united.record.Disposal, base.Disposal) {
		return base
	}
	united.record.Serial, united.record.Notices = max(base.Serial, other.Serial), map[string]uint64{}
	for _, notices := range []map[string]uint64{base.Notices, other.Notices} {
		for subject, segment := range notices {
			united.record.Notices[subject] = max(segment, united.record.Notices[subject])
		}
	}
	return united.Renewed().Wrap(master)
}
