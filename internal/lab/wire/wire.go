// Package wire reads from the source what relays encode at a level, so that a test can hold a released level still.
package wire

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/tools/go/packages"
	"golang.org/x/tools/go/types/typeutil"

	"github.com/tollgate-relay/tollgate/internal/core/level"
)

const internal = "github.com/tollgate-relay/tollgate/internal/"

// Layouts returns a line for each message, each procedure and each other value that some packages give to package codec.
// It leaves out what a later level adds. The overlay has files to read in place of those on disk, with the same imports.
func Layouts(at level.Level, overlay map[string][]byte, patterns ...string) (lines []string, err error) {
	mode := packages.NeedName | packages.NeedSyntax | packages.NeedTypes | packages.NeedTypesInfo
	// Config.Overlay would have every dependency checked again from its source.
	parse := func(files *token.FileSet, name string, source []byte) (*ast.File, error) {
		if edited, ok := overlay[name]; ok {
			source = edited
		}
		return parser.ParseFile(files, name, source, 0)
	}
	loaded, err := packages.Load(&packages.Config{Mode: mode, ParseFile: parse}, patterns...)
	for _, p := range loaded {
		if len(p.Errors) > 0 {
			return nil, p.Errors[0]
		}
		visit(p, func(name string, encoded []types.Type) {
			if !addedAfter(at, encoded[0]) {
				for _, t := range encoded {
					name += " " + layout(at, t, nil)
				}
				lines = append(lines, name)
			}
		})
	}
	slices.Sort(lines)
	return slices.Compact(lines), err
}

// visit yields the types that a package encodes, each under the name by which peers know it, or else under the package's.
func visit(p *packages.Package, yield func(string, []types.Type)) {
	for name, instance := range p.TypesInfo.Instances {
		if generic := p.TypesInfo.Uses[name]; generic.Pkg().Path() == internal+"base/codec" || isProcedure(generic.Type()) {
			yield(p.Name, slices.Collect(instance.TypeArgs.Types()))
		}
	}
	for _, object := range p.TypesInfo.Defs {
		if method, ok := object.(*types.Const); ok && isProcedure(method.Type()) {
			yield(method.Val().ExactString(), slices.Collect(method.Type().(*types.Named).TypeArgs().Types()))
		}
	}
	for expression := range p.TypesInfo.Types {
		call, _ := expression.(*ast.CallExpr)
		if call == nil {
			continue
		}
		if callee := typeutil.StaticCallee(p.TypesInfo, call); callee != nil && callee.FullName() == "(*"+internal+"base/codec.Union).Add" {
			for _, sample := range call.Args {
				member := p.TypesInfo.TypeOf(sample).(*types.Pointer).Elem().(*types.Named)
				yield(member.Obj().Name(), []types.Type{member})
			}
		}
	}
}

func isProcedure(t types.Type) bool {
	return strings.HasPrefix(t.String(), internal+"peer/rpc.Procedure[")
}

// addedAfter reports whether a struct begins with a blank field of a later level.
func addedAfter(at level.Level, t types.Type) bool {
	s, ok := t.Underlying().(*types.Struct)
	return ok && s.NumFields() > 0 && s.Field(0).Name() == "_" && levelOf(s, 0) > at
}

func levelOf(s *types.Struct, field int) level.Level {
	tagged, _ := strconv.ParseUint(reflect.StructTag(s.Tag(field)).Get("level"), 10, 8) // most have no tag
	return level.Level(tagged)
}

// layout spells a type out. It numbers the fields, so that a later level's cannot go before them.
func layout(at level.Level, t types.Type, within []types.Type) string {
	if outer := slices.Index(within, t); outer >= 0 {
		return fmt.Sprint("^", outer)
	}
	within = append(within, t)
	switch t := t.Underlying().(type) {
	case *types.Basic:
		return types.Typ[t.Kind()].Name()
	case *types.Pointer:
		return "*" + layout(at, t.Elem(), within)
	case *types.Slice:
		return "[]" + layout(at, t.Elem(), within)
	case *types.Array:
		return fmt.Sprintf("[%d]%s", t.Len(), layout(at, t.Elem(), within))
	case *types.Struct:
		var fields []string
		for i, place := 0, 0; i < t.NumFields(); i++ {
			if field := t.Field(i); field.Exported() {
				if place++; levelOf(t, i) <= at {
					fields = append(fields, fmt.Sprint(place, " ", field.Name(), " ", layout(at, field.Type(), within)))
				}
			}
		}
		return "{" + strings.Join(fields, "; ") + "}"
	}
	return "any"
}
