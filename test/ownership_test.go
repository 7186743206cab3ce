package test

import (
	"go/ast"
	"go/token"
	"go/types"
	"testing"

	"golang.org/x/tools/go/packages"
)

// The planner's packages read each other's exported fields, which spares them a getter for each. But state has one
// owner: no package writes to memory that it reaches through a pointer to another's type.
func TestThePlannersPackagesWriteOnlyTheirOwnFields(t *testing.T) {
	loaded, err := packages.Load(&packages.Config{Mode: packages.LoadSyntax}, module+planner+"/...")
	if err != nil || len(loaded) == 0 || packages.PrintErrors(loaded) > 0 {
		t.Fatal("the packages can't be loaded:", err)
	}
	for _, pkg := range loaded {
		for _, file := range pkg.Syntax {
			for node := range ast.Preorder(file) {
				for _, target := range written(node) {
					if owner := ownerOf(pkg.TypesInfo, target); owner != nil && owner != pkg.Types {
						t.Errorf("%v: %s belongs to package %s", pkg.Fset.Position(target.Pos()), types.ExprString(target), owner.Name())
					}
				}
			}
		}
	}
}

// written lists the expressions that a node assigns to, takes the address of, or deletes from.
func written(node ast.Node) []ast.Expr {
	switch n := node.(type) {
	case *ast.AssignStmt:
		return n.Lhs
	case *ast.IncDecStmt:
		return []ast.Expr{n.X}
	case *ast.UnaryExpr:
		if n.Op == token.AND {
			return []ast.Expr{n.X}
		}
	case *ast.CallExpr:
		switch types.ExprString(n.Fun) {
		case "delete", "clear", "copy", "slices.Delete", "slices.DeleteFunc", "slices.SortFunc", "slices.SortStableFunc", "maps.DeleteFunc":
			return n.Args[:1]
		}
	}
	return nil
}

// ownerOf returns the package of the last pointer that is followed on the way to a field, or nil if there is none.
func ownerOf(info *types.Info, e ast.Expr) *types.Package {
	switch e := e.(type) {
	case *ast.IndexExpr:
		return ownerOf(info, e.X)
	case *ast.SelectorExpr:
		owner := ownerOf(info, e.X)
		if field := info.Selections[e]; field != nil {
			// The path goes through any embedded fields.
			holder := field.Recv()
			for _, i := range field.Index() {
				if pointer, ok := holder.(*types.Pointer); ok {
					holder = pointer.Elem()
					owner = types.Unalias(holder).(*types.Named).Obj().Pkg()
				}
				holder = holder.Underlying().(*types.Struct).Field(i).Type()
			}
		}
		return owner
	}
	return nil
}
