package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAMisspeltSettingIsRefusedByName(t *testing.T) {
	path := filepath.Join(t.TempDir(), ConfigFile)
	for text, misspelt := range map[string]string{
		`{"name": "store-1", "retention": "7d", "cold": {"bucket": "s3://b", "hot": "1d"}}`: "",
		`{"name": "store-1", "retension": "7d"}`:                                            "retension",
		`{"name": "store-1", "cold": {"bucket": "s3://b", "hott": "1d"}}`:                   "hott",
	} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := LoadOwnConfig(path)
		if (err != nil) != (misspelt != "") || err != nil && !strings.Contains(err.Error(), misspelt) {
			t.Errorf("%s gives %v", text, err)
		}
	}
}
