package users

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"golang.org/x/text/encoding/unicode"

	"github.com/sliceproof/sliceproof/test/e2e"
)

// printed is what verify shows a person, on either stream.
func (u *users) printed(t *testing.T, args ...string) (text string, ok bool) {
	cmd := exec.CommandContext(t.Context(), e2e.Binary(), append([]string{"verify"}, args...)...)
	cmd.Dir = u.Dir
	out, err := cmd.CombinedOutput()
	return strings.TrimSpace(string(out)), err == nil
}

func (u *users) thePageAndTheCommandAgree(t *testing.T) {
	u.Run(t, 0, nil, "submit claims.jsonl --job agree --name fraud --out agree --dir cluster --tenant insurer-03 --model", u.v2)
	u.Run(t, 0, nil, "extract agree agree.0/claim-0 --out agree.receipt")
	var salted json.RawMessage
	u.Run(t, 0, &salted, "salt agree.0/claim-0 --tenant insurer-03 --request claims.jsonl --receipt agree.receipt")
	unsalted, good := bytes.Split(u.Read("claims.jsonl"), []byte("\n")), u.Read("agree.receipt")
	ofOtherJob := bytes.Replace(salted, []byte("agree.0"), []byte("other.0"), 1)
	ofNoJob := bytes.Replace(salted, []byte(`,"line_of_job":"agree.0"`), nil, 1)
	// Windows PowerShell writes the output of salt in either of these ways.
	wide := e2e.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(salted))
	marked := append([]byte("\ufeff"), salted...)

	url := u.Layout.Gateways[0] + "/verify"
	page := openTab(t, url, url, 900)
	page.do(chromedp.EmulateViewport(900, 500))
	page.enter("#model", u.v2.String())
	page.enter("#tenant", "insurer-03 ")
	for name, c := range map[string]struct {
		receipt, request []byte
		id, heading      string
	}{
		"good":                 {good, salted, "", "Verified"},
		"UTF-16":               {good, wide, "", "Verified"},
		"marked":               {good, marked, "", "Verified"},
		"other job":            {good, ofOtherJob, "", "Rejected: it is for another claim"},
		"other job, and an ID": {good, ofOtherJob, "agree.0/claim-0", "Rejected: it is for another claim"},
		"no job":               {good, ofNoJob, "", "Not yet verified: which job"},
		"no job, and an ID":    {good, ofNoJob, "agree.0/claim-0", "Verified"},
		"other ID":             {good, salted, "claim-0", "Rejected: it is for another ID"},
		"no salt":              {good, unsalted[0], "agree.0/claim-0", "Not verified: the request file has no salt"},
		"no salt, other ID":    {good, unsalted[1], "", "Rejected: it is for another claim"},
		"damaged card":         {bytes.Replace(good, []byte(`"claim"`), []byte(`"clain"`), 1), salted, "", "Rejected: the proof does not hold"},
	} {
		args := []string{u.write(t, name+".receipt", c.receipt), "--request", u.write(t, name+".txt", c.request), "--model", u.v2.String()}
		if c.id != "" {
			args = append(args, "--id", c.id)
		}
		page.enter("#id", c.id+" ")
		page.drop(args[0])
		page.drop(args[2]) // which must not be taken for a receipt
		page.await("#chosen", name+".receipt and "+name+".txt")
		page.await("#verdict h2", c.heading)
		page.evaluate(`const {top, bottom} = document.querySelector("#verdict h2").getBoundingClientRect();
			if (top < 0 || bottom > innerHeight) throw new Error("the verdict is out of sight")`)
		shown := page.text("#verdict")
		text, ok := u.printed(t, args...)
		_, cause, _ := strings.Cut(text, "is rejected: ")
		want := []string{cause}
		if ok {
			want = nil
			for _, line := range strings.Split(text, "\n")[1:] {
				want = append(want, line[len("  output  "):])
			}
		}
		for _, words := range want {
			if ok != (c.heading == "Verified") || !strings.Contains(shown, words) {
				t.Errorf("%s: the command says %s\nand the page %s", name, text, shown)
			}
		}
	}
}
