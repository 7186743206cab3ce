package receiptdir

// A job's list ends with an index of its lines' own IDs, so that a search opens only the lists that may have an ID. The index is a
// skippable frame (RFC 8878, section 3.1.2), which any reader of Zstandard passes over. It has a hash of each ID, their number, and a
// checksum of those, each in four bytes. A list with no sound index is searched whole.

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

const skippableFrame = 0x184d2a50

// An index is the hashes.
type index []byte

// ownID leaves out the name of any job.
func ownID(id string) string { return id[strings.IndexByte(id, '/')+1:] }

func (x index) with(id string) index {
	return binary.LittleEndian.AppendUint32(x, uint32(xxhash.Sum64String(ownID(id))))
}

func (x index) frame() []byte {
	content := binary.LittleEndian.AppendUint32(x, uint32(len(x)/4))
	content = binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
	header := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, skippableFrame), uint32(len(content)))
	return append(header, content...)
}

// indexLacks reports whether a list has a sound index, and that does not have the ID.
func indexLacks(path, id string) bool {
	const mostLines = 1 << 20
	file, err := openPlain(path)
	if err != nil {
		return false
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return false
	}
	var end [8]byte
	_, err = file.ReadAt(end[:], info.Size()-8)
	lines := int64(binary.LittleEndian.Uint32(end[:]))
	if err != nil || lines == 0 || lines > mostLines {
		return false
	}
	content := make([]byte, 4*lines+4)
	if _, err := file.ReadAt(content, info.Size()-4-int64(len(content))); err != nil || crc32.ChecksumIEEE(content) != binary.LittleEndian.Uint32(end[4:]) {
		return false
	}
	wanted := [4]byte(index{}.with(id))
	for hash := range slices.Chunk(content[:4*lines], 4) {
		if [4]byte(hash) == wanted {
			return false
		}
	}
	return true
}
