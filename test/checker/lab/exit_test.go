//go:build linux

package lab

import "testing"

func TestAnErrorThatWasOutlivedIsNoCause(t *testing.T) {
	for log, want := range map[string]string{
		"started\nno space left\n":                               "no space left",
		"no space left\nport in use\n":                           "port in use",
		"no space left\npanic: nil map\ngoroutine 1\nno space\n": "panic: nil map",
		`{"level":"WARN","error":"no space left"}`:               "",
		"": "",
	} {
		if got := lastWords(log); got != want {
			t.Errorf("the cause in %q is %q", log, got)
		}
	}
}
