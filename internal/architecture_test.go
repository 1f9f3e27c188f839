package internal_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "github.com/lanternhold/lanternhold/internal/"

// source is one file of the product, tests apart.
type source struct {
	path    string
	file    *ast.File
	imports []string
	lines   int
}

func sources(t *testing.T, root string) []source {
	t.Helper()
	var all []source
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || strings.Contains(path, "testdata") {
			return err
		}
		files := token.NewFileSet()
		file, err := parser.ParseFile(files, path, nil, 0)
		if err != nil {
			return err
		}
		s := source{path: filepath.ToSlash(path), file: file, lines: files.Position(file.End()).Line}
		for _, spec := range file.Imports {
			name, _ := strconv.Unquote(spec.Path.Value)
			s.imports = append(s.imports, name)
		}
		all = append(all, s)
		return nil
	})
	if err != nil || len(all) == 0 {
		t.Fatalf("%d files under %s, error %v", len(all), root, err)
	}
	return all
}

// Replicas and replay agree only while the core has no clock, I/O, goroutine or
// unseeded randomness.
func TestCoreIsPure(t *testing.T) {
	allowed := []string{
		"bytes", "cmp", "container/heap", "crypto/sha1", "crypto/sha256", "crypto/subtle", "encoding/base64", "encoding/binary", "encoding/hex", "errors", "fmt",
		"hash/crc32", "hash/fnv", "iter", "maps", "math", "math/bits", "math/rand/v2", "net/netip", "slices", "sort", "strconv", "strings",
		"unicode", "unicode/utf8", "unsafe",
	}
	seeded := []string{"Rand", "New", "PCG", "NewPCG", "ChaCha8", "NewChaCha8", "Source"}
	for _, s := range sources(t, "core") {
		for _, name := range s.imports {
			// The directory is read by other goroutines, under its own lock, and a sealed
			// window is encoded once by whichever needs it first.
			locks := name == "sync" && (strings.HasPrefix(s.path, "core/directory/") || s.path == "core/window/seal.go")
			if !strings.HasPrefix(name, module+"core/") && !slices.Contains(allowed, name) && !locks {
				t.Errorf("%s imports %s", s.path, name)
			}
		}
		ast.Inspect(s.file, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.GoStmt, *ast.ChanType:
				t.Errorf("%s uses a goroutine or a channel", s.path)
			case *ast.SelectorExpr:
				if pkg, ok := node.X.(*ast.Ident); ok && pkg.Name == "rand" && !slices.Contains(seeded, node.Sel.Name) {
					t.Errorf("%s uses the unseeded rand.%s", s.path, node.Sel.Name)
				}
			}
			return true
		})
	}
}

// An announce goes from the front end through a torrent shard to the ledger, and
// no package reaches back up that path.
func TestImportsPointOneWay(t *testing.T) {
	for _, rule := range []struct {
		from  string
		never []string
	}{
		{"core/torrent", []string{"core/directory", "core/ledger", "core/judge", "core/pipeline"}},
		{"core/ledger", []string{"core/directory", "core/torrent", "core/pipeline"}},
		{"core/score", []string{"core/judge", "core/window", "core/fsm"}},
		{"frontend", []string{"core/ledger", "core/judge", "api", "node", "offline", "load"}},
		{"cluster", []string{"core/torrent", "core/ledger", "core/directory", "core/pipeline", "frontend", "api", "node"}},
		{"api", []string{"cluster/replica", "frontend", "console", "node", "offline", "load"}},
		{"node", []string{"local", "offline", "load", "witness"}},
	} {
		for _, s := range sources(t, rule.from) {
			// This rig puts the whole product together for tests.
			if strings.HasPrefix(s.path, "api/apitest/") {
				continue
			}
			for _, name := range s.imports {
				if slices.ContainsFunc(rule.never, func(never string) bool { return strings.HasPrefix(name+"/", module+never+"/") }) {
					t.Errorf("%s imports %s", s.path, name)
				}
			}
		}
	}
}

func TestFilesStaySmall(t *testing.T) {
	const linesMax = 500
	for _, s := range sources(t, "..") {
		if s.lines > linesMax {
			t.Errorf("%s has %d lines; split it by concept", s.path, s.lines)
		}
	}
}

// Code that runs the logs of several feature levels chooses by a model.Rule, whose name says what it chooses.
// Only the switch, and the formats that are versioned by level, name a level themselves.
func TestLevelsAreNotComparedRaw(t *testing.T) {
	switches := []string{"core/model/", "core/fsm/level.go", "core/torrent/shard.go", "backup/file.go"}
	numbered := func(expression ast.Expr) bool {
		selector, ok := expression.(*ast.SelectorExpr)
		return ok && regexp.MustCompile(`^model\.Level\d$`).MatchString(types.ExprString(selector))
	}
	for _, s := range sources(t, ".") {
		if slices.ContainsFunc(switches, func(prefix string) bool { return strings.HasPrefix(s.path, prefix) }) {
			continue
		}
		ast.Inspect(s.file, func(node ast.Node) bool {
			raw := false
			switch node := node.(type) {
			case *ast.BinaryExpr:
				raw = numbered(node.X) || numbered(node.Y)
			case *ast.CallExpr:
				method, ok := node.Fun.(*ast.SelectorExpr)
				raw = ok && method.Sel.Name == "Has" && slices.ContainsFunc(node.Args, numbered)
			}
			if raw {
				t.Errorf("%s compares feature levels; ask Follows for a rule of core/model/rules.go", s.path)
			}
			return true
		})
	}
}

// The rules of earlier feature levels are reached only through the package that chooses between them and today's.
func TestFrozenCodeHasOneWayIn(t *testing.T) {
	entrances := map[string]string{"count": "core/torrent/", "score": "core/score/", "judge": "core/judge/"}
	for _, s := range sources(t, ".") {
		for _, name := range s.imports {
			inside, frozen := strings.CutPrefix(name, module+"core/frozen/")
			if !frozen || strings.HasPrefix(s.path, "core/frozen/") {
				continue
			}
			rules, _, _ := strings.Cut(inside, "/")
			if entrance, known := entrances[rules]; !known || !strings.HasPrefix(s.path, entrance) {
				t.Errorf("%s imports %s", s.path, name)
			}
		}
	}
}

// A torrent shard's parts import only those before them, and none imports the package that joins them.
// So an account sees no swarm, and no other part sees the arenas in which records lie.
func TestTorrentPartsKeepTheirBorders(t *testing.T) {
	const root = "core/torrent"
	mayImport := map[string][]string{
		"frame":    {},
		"account":  {"frame"},
		"swarms":   {"frame", "account"},
		"identity": {"frame", "account", "swarms"},
		"peerlist": {"frame", "account", "swarms"},
		"watch":    {"frame", "account", "swarms", "peerlist"},
		"sealing":  {"frame", "account", "swarms", "watch"},
	}
	for _, s := range sources(t, root) {
		part, _, isPart := strings.Cut(strings.TrimPrefix(s.path, root+"/"), "/")
		if _, known := mayImport[part]; isPart && !known {
			t.Errorf("%s is in a part whose borders are not listed", s.path)
		}
		for _, name := range s.imports {
			other, inside := strings.CutPrefix(name, module+root)
			crosses := isPart && inside && !slices.Contains(mayImport[part], strings.TrimPrefix(other, "/"))
			if seesMemory := name == module+"core/arena" || name == "unsafe"; crosses || seesMemory && part != "swarms" {
				t.Errorf("%s imports %s", s.path, name)
			}
		}
	}
}
