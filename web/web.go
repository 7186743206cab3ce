// Package web is three pages: the regulator's, which verifies a receipt, the operator's,
// which shows a running cluster, and a gateway's home page, which leads to both.
//
// Each page is one HTML document that holds its own style and scripts, under a content security policy
// that lets it load nothing. The regulator's can't make a connection at all, so the package promises
// that a receipt stays on the machine where it is dropped. It imports nothing of the project.
package web

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"sync"
)

// "make wasm" builds the folder wasm into the folder verify. That is not kept in
// git, so everything else must work without it.
//
//go:embed style.css dom.js home.html verify admin
var files embed.FS

// ErrNoVerifier says that the WebAssembly was not there to be embedded.
var ErrNoVerifier = errors.New(`this binary was built without the verifier's WebAssembly: build it with "make build"`)

// Verify returns the regulator's page. It works from a file as well as from a server.
func Verify() ([]byte, error) { return verify() }

// Admin returns the operator's page, which a gateway must serve. It holds no
// secret, and shows nothing until it is given the admin's token.
func Admin() []byte { return admin() }

// Home returns the page that tells a visitor what a gateway offers.
func Home() []byte { return home() }

var home = sync.OnceValue(func() []byte { return page("Gateway", "'none'", read("home.html"), "") })

var verify = sync.OnceValues(func() ([]byte, error) {
	wasm, err := files.ReadFile("verify/verifier.wasm.gz")
	if err != nil {
		return nil, ErrNoVerifier
	}
	script := `const verifierGzip = "` + base64.StdEncoding.EncodeToString(wasm) + "\";\n" +
		read("verify/wasm_exec.js", "dom.js", "verify/page.js")
	return page("Check a receipt", "'none'", read("verify/page.html"), script), nil
})

var admin = sync.OnceValue(func() []byte {
	return page("Cluster", "'self'", read("admin/page.html"), read("dom.js", "admin/charts.js", "admin/tree.js", "admin/page.js"))
})

func read(names ...string) string {
	var text strings.Builder
	for _, name := range names {
		data, err := files.ReadFile(name)
		if err != nil {
			panic(err)
		}
		text.Write(data)
	}
	return text.String()
}

// page makes a document in which no script or style can run but its own, and
// which may connect only to connect.
func page(title, connect, body, script string) []byte {
	style := read("style.css")
	policy := fmt.Sprintf("default-src 'none'; script-src %s 'wasm-unsafe-eval'; style-src %s; connect-src %s; img-src data:; form-action 'none'; base-uri 'none'",
		hashSource(script), hashSource(style), connect)
	return fmt.Appendf(nil, `<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="%s">
<meta name="viewport" content="width=device-width, initial-scale=1">
<link rel="icon" href="data:,">
<title>%s · sliceproof</title>
<style>%s</style>
%s<script type="module">%s</script>
</html>
`, policy, title, style, body, script)
}

func hashSource(text string) string {
	sum := sha256.Sum256([]byte(text))
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}
