package onnx

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnotherLibrarysFileIsNamed(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "MLmodel")
	for start, want := range map[string]string{
		"\x80\x04\x95\x0a\x00sklearn\x8c\x13joblib.numpy_pickle": "a file of joblib",
		"\x80\x05\x95\x0a\x00sklearn":                            "a pickle",
		"\x78\x5e\xed\x9d":                                       "a compressed file",
		`{"learner":{"attributes":`:                              "XGBoost",
		"{L\x00\x00\x00\x00\x00\x00\x00\x07learner{L":            "XGBoost",
		"tree\nversion=v4\n":                                     "LightGBM",
		"CBM1\x10\x27":                                           "CatBoost",
		"{\n  \"ctr_data\":":                                     "CatBoost",
		"PK\x03\x04\x00":                                         "PyTorch",
		"\x98\x01\x00\x00\x00\x00\x00\x00{\"__metadata__\"":      "safetensors",
		"\x08\x0a\x12\x7f":                                       "cut off",
	} {
		if err := os.WriteFile(path, []byte(start), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, which lacks %q", start, err, want)
		}
	}
	if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), "MLflow") {
		t.Errorf("a folder gives %v", err)
	}
}
