package tokens

import (
	"crypto/sha256"
	"encoding/json"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// A file has a hash of the changes, since a gateway hands them to the stores, and so to the whole cluster for good.
type file struct {
	Changes json.RawMessage `json:"changes"`
	SHA256  receipt.Digest  `json:"sha256"`
}

func encode(changes store.Tokens) ([]byte, error) {
	data, err := json.Marshal(changes)
	if err != nil {
		return nil, err
	}
	return json.Marshal(file{data, sha256.Sum256(data)})
}

// decode reports whether the file is sound.
func decode(data []byte, changes *store.Tokens) bool {
	var f file
	return json.Unmarshal(data, &f) == nil && f.SHA256 == sha256.Sum256(f.Changes) && json.Unmarshal(f.Changes, changes) == nil
}
