package test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// sources parses each package's files, other than its tests.
func sources(t *testing.T) map[string][]*ast.File {
	packages := map[string][]*ast.File{}
	for pkg, names := range list(t, "GoFiles") {
		for _, name := range names {
			packages[pkg] = append(packages[pkg], must(parser.ParseFile(token.NewFileSet(), filepath.Join("..", pkg, name), nil, parser.ParseComments)))
		}
	}
	return packages
}

func unwrapped(comment *ast.CommentGroup) string {
	return strings.Join(strings.Fields(comment.Text()), " ")
}

// Commands and the tools of tests need a comment too, but no other code relies on them.
func TestEachPackageSaysWhatItPromises(t *testing.T) {
	promise := regexp.MustCompile(`\b([Ii]t|package|interface) promises\b|Only tests may import it`)
	for pkg, files := range sources(t) {
		var comments []string
		for _, file := range files {
			if text := unwrapped(file.Doc); text != "" && !ast.IsGenerated(file) {
				comments = append(comments, text)
			}
		}
		switch {
		case len(comments) != 1:
			t.Errorf("%s has %d package comments", pkg, len(comments))
		case files[0].Name.Name == "main" || under(pkg, "test") >= 0:
		case !promise.MatchString(comments[0]):
			t.Errorf(`the comment of %s has no sentence with "It promises"`, pkg)
		}
	}
}

// A verifier function is one that is named for verifying, or that is handed a machine or a verifier.
func TestEachVerifierFunctionCitesTheSpecification(t *testing.T) {
	verifier := regexp.MustCompile(`^[Vv]erify|\*(machine\.Machine|transcript\.Verifier|whir\.Verifier)\b`)
	citation := regexp.MustCompile(`protocol\.md, sections? (\d+(?:\.\d+)?)|log\.md, section "(\w+)"`)
	specification := string(must(os.ReadFile("../docs/reference/protocol.md"))) + string(must(os.ReadFile("../docs/design/log.md")))
	for pkg, files := range sources(t) {
		if under(pkg, "receipt", "internal/proof", "internal/zk") < 0 || pkg == "internal/zk/zktest" {
			continue
		}
		for _, file := range files {
			for _, declaration := range file.Decls {
				f, ok := declaration.(*ast.FuncDecl)
				if !ok || !verifier.MatchString(f.Name.Name+types.ExprString(f.Type)) {
					continue
				}
				cited := citation.FindStringSubmatch(unwrapped(f.Doc))
				if cited == nil {
					t.Errorf(`%s.%s needs a citation such as "protocol.md, section 6"`, pkg, f.Name)
				} else if !regexp.MustCompile(`(?m)^#+ ` + regexp.QuoteMeta(cited[1]+cited[2]) + `\.?\s`).MatchString(specification) {
					t.Errorf("%s.%s cites %s, which does not exist", pkg, f.Name, cited[0])
				}
			}
		}
	}
}
