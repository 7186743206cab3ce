package durable

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
)

func TestWritersOfOneSecretAllSucceedAndLeaveNoDraft(t *testing.T) {
	dir := t.TempDir()
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			for range 10 {
				if err := WriteSecret(filepath.Join(dir, "keys.json"), []byte("whole")); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	data, _ := os.ReadFile(filepath.Join(dir, "keys.json"))
	if files := Glob(dir, "*"); len(files) != 1 || string(data) != "whole" {
		t.Errorf("the folder has %q, and the file %q", files, data)
	}
}
