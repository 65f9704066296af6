//go:build mutation

package sim

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A build takes longer than most hunts, so mutants share one. Each gets a copy of the function that
// it changes, and the original begins by calling that copy if mutantVariable names the mutant.
const mutantVariable = "TOLLGATE_MUTANT"

// graft is a mutant in that form.
type graft struct {
	at          int // where the original's body begins
	guard, twin string
	pkg         string
}

// newGraft fails if the change is to anything but the body of one function, such as a constant.
func newGraft(number int, original, mutated string) (graft, bool) {
	before, err := parser.ParseFile(token.NewFileSet(), "", original, parser.SkipObjectResolution)
	if err != nil {
		return graft{}, false
	}
	after, err := parser.ParseFile(token.NewFileSet(), "", mutated, parser.SkipObjectResolution)
	if err != nil || len(before.Decls) != len(after.Decls) {
		return graft{}, false
	}
	for i, declaration := range before.Decls {
		f, ok := declaration.(*ast.FuncDecl)
		if !ok || f.Body == nil {
			continue
		}
		start := offset(f.Body.Pos()) + 1
		end, newEnd := offset(f.End()), offset(after.Decls[i].End())
		if newEnd >= start && strings.HasPrefix(mutated, original[:start]) && mutated[newEnd:] == original[end:] {
			heading, call := rename(f, original, fmt.Sprint("mutant", number))
			if f.Type.Results == nil {
				call += "; return"
			} else {
				call = "return " + call
			}
			return graft{
				at: start, pkg: before.Name.Name,
				guard: fmt.Sprintf(" if mutantInUse == %d { %s };", number, call),
				twin:  "\n" + heading + " {" + mutated[start:newEnd] + "\n",
			}, true
		}
	}
	return graft{}, false
}

// offset holds for the only file of a set.
func offset(p token.Pos) int { return int(p) - 1 }

// rename returns the heading of a function's copy, which lacks the parameters that have no name, and a call of it.
func rename(f *ast.FuncDecl, source, name string) (heading, call string) {
	text := func(n ast.Node) string { return source[offset(n.Pos()):offset(n.End())] }
	named := func(list *ast.FieldList) (declared, passed string) {
		for _, field := range list.List {
			for _, id := range field.Names {
				if id.Name == "_" {
					continue
				}
				declared += id.Name + " " + text(field.Type) + ","
				passed += id.Name
				if _, variadic := field.Type.(*ast.Ellipsis); variadic {
					passed += "..."
				}
				passed += ","
			}
		}
		return declared, passed
	}
	heading, call = name, name
	if f.Recv != nil {
		if declared, passed := named(f.Recv); declared != "" {
			heading, call = "("+declared+") "+name, strings.TrimSuffix(passed, ",")+"."+name
		}
	}
	if f.Type.TypeParams != nil {
		declared, passed := named(f.Type.TypeParams)
		heading, call = heading+"["+declared+"]", call+"["+passed+"]"
	}
	declared, passed := named(f.Type.Params)
	heading, call = "func "+heading+"("+declared+")", call+"("+passed+")"
	if f.Type.Results != nil {
		heading += " " + text(f.Type.Results)
	}
	return heading, call
}

// weave returns the files that hold every mutant that has a graft, and those mutants' numbers.
func weave(t *testing.T) (files map[string]string, numbers map[mutant]int) {
	t.Helper()
	files, numbers = map[string]string{}, map[mutant]int{}
	grafts := map[string][]graft{}
	for i, m := range mutants {
		if g, ok := newGraft(i+1, m.original(t), m.source(t)); ok {
			path := m.path(t)
			numbers[m], files[path], grafts[path] = i+1, m.original(t), append(grafts[path], g)
			files[filepath.Join(filepath.Dir(path), "mutant_in_use.go")] = fmt.Sprintf(
				"package %s\nimport (\"os\"; \"strconv\")\nvar mutantInUse, _ = strconv.Atoi(os.Getenv(%q))\n", g.pkg, mutantVariable)
		}
	}
	for path, ofFile := range grafts {
		slices.SortStableFunc(ofFile, func(a, b graft) int { return cmp.Compare(b.at, a.at) })
		for _, g := range ofFile {
			files[path] = files[path][:g.at] + g.guard + files[path][g.at:] + g.twin
		}
	}
	return files, numbers
}

func TestMutantsAreGraftedOnlyInsideOneFunction(t *testing.T) {
	const source = "package p\nconst limit = 1\nfunc (c *counter) add(_ bool, n ...int) int { return n[0] }\nfunc reset[T any](v *T) { clear(v) }\n"
	change := func(from, to string) (graft, bool) { return newGraft(7, source, strings.Replace(source, from, to, 1)) }

	g, ok := change("n[0]", "0")
	require.True(t, ok)
	require.Equal(t, " if mutantInUse == 7 { return c.mutant7(n...,) };", g.guard)
	require.Equal(t, "\nfunc (c *counter,) mutant7(n ...int,) int { return 0 }\n", g.twin)

	g, ok = change("clear(v)", "")
	require.True(t, ok)
	require.Equal(t, " if mutantInUse == 7 { mutant7[T,](v,); return };", g.guard)
	require.Equal(t, " clear(v) }\n", source[g.at:])

	for from, to := range map[string]string{"= 1": "= 2", "_ bool": "b bool", "n[0] }": "0 }\nfunc other() {}", "n[0] }\nfunc reset": "0 }\nfunc set"} {
		_, ok = change(from, to)
		require.False(t, ok, to)
	}
}
