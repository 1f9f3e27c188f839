package faultsim

import (
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var tiny = flag.Bool("tiny", false, "run the tight seeds in builds whose thresholds are tiny")

// seedsPerDraw is how many seeds share one build.
const seedsPerDraw = 250

// threshold is a constant past which the product does its work in another way, and which no short run reaches.
// A tiny value is drawn from low to high. It goes in through the compiler's overlay, as a planted bug does.
type threshold struct {
	folder, name string
	low, high    int
}

// RunTight draws those that are settings: when a snapshot is due, when entries are released, and the size of the log's files.
var thresholds = []threshold{
	// The log, and what a follower is sent at once.
	{"cluster/wal", "placesInExcerptMax", 1, 4},
	{"cluster/replica", "heldMultiplier", 1, 8},
	{"cluster/replica", "appendBytesMax", 256, 4096},
	{"cluster/replica", "applyingBytesMax", 1024, 8192},
	// The archive's buffers and exports.
	{"cluster/archive", "spillBytes", 256, 4096},
	{"cluster/archive", "storeBufferBytes", 256, 4096},
	{"cluster/archive", "crowdedSpillBytes", 64, 512},
	{"cluster/archive", "sharedBytesMin", 1, 64},
	{"cluster/archive", "foundMax", 1, 8},
	{"cluster/archive", "pageBytes", 64, 1024},
	// Snapshots: their pieces, files and transfers.
	{"core/codec", "bulkItemsMin", 1, 3},
	{"core/codec", "pieceItemsMax", 1, 3},
	{"core/codec", "pieceBytesMax", 8, 64},
	{"core/torrent/swarms", "recordsPerPiece", 1, 3},
	{"core/torrent/swarms", "packedBytesPerPiece", 1, 128},
	{"cluster/datadir", "restoreChunkBytes", 64, 512},
	{"cluster/disk", "growBytes", 64, 512},
	{"cluster/transfer", "largeSnapshotBytes", 1, 4096},
	// Packed swarms, and cold records.
	{"core/torrent/swarms", "packedRecordsMax", 1, 8},
	{"core/torrent/swarms", "packedWeightMax", 1, 16},
	{"core/cold", "pageMs", 500, 5000},
	// Windows: sealing in parts, and their history.
	{"core/window", "ChunkFindingsMax", 1, 4},
	{"core/window", "atOnceBytesMax", 1, 256},
	{"core/window", "keptBytesMax", 1, 1024},
	{"core/window", "pageRecordsMax", 2, 16},
	{"core/torrent/sealing", "pageWindowsMax", 1, 3},
	{"core/torrent/sealing", "dueBytesMax", 1, 512},
	{"core/torrent/sealing", "sealedBytesMax", 1, 2048},
	{"core/pipeline", "priorsPerQuery", 1, 3},
	// The outbox's batches, spills and shelves.
	{"core/outbox", "BatchUsageMax", 2, 8},
	{"core/outbox", "BatchFindingsMax", 2, 8},
	{"core/outbox", "SpillUsageMin", 1, 6},
	{"core/outbox", "SpillFindingsMin", 1, 8},
	{"core/outbox", "ShelveFindingsMin", 1, 8},
	{"core/outbox", "rowsAtOnce", 1, 3},
	{"core/outbox", "indexedMin", 1, 4},
	// The ledger's inbox and tabs.
	{"core/ledger", "inboxFindingsMax", 1, 32},
	{"core/ledger", "shortPageFindings", 1, 4},
	{"core/ledger", "tabsPerPage", 1, 3},
	// The pace of snapshots, and the chunks in which files are written.
	{"cluster/replica", "snapshotHaste", 100e6, 2000e6},
	{"cluster/replica", "savedBytesPerSec", 64, 4096},
	{"cluster/disk", "copyBytesMax", 64, 4096},
	// The tables that are made of imported history.
	{"cluster/archive", "runBytesMin", 1, 64},
	{"cluster/archive", "tableBytes", 1, 2048},
}

// Without -tiny this only checks that each threshold can still be found.
func TestTinyThresholds(t *testing.T) {
	if !*tiny {
		drawThresholds(t, rand.New(rand.NewPCG(0, 0)), 100)
		return
	}
	for first, end := *firstSeed, *firstSeed+*seedCount; first < end; {
		count := min(end-first, seedsPerDraw-first%seedsPerDraw)
		overlay, drawn := drawThresholds(t, rand.New(rand.NewPCG(first/seedsPerDraw, 0)), 70)
		run := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-timeout=0", "-v", ".", "-run", "TestTightSeeds$",
			"-seed", fmt.Sprint(first), "-seeds", fmt.Sprint(tightShare*count), "-story="+strconv.FormatBool(*story))
		if output, err := run.CombinedOutput(); err != nil {
			t.Errorf("with %s:\n%s", drawn, strings.ReplaceAll(string(output), "-run TestTightSeeds$", "-run TestTinyThresholds -tiny"))
		} else {
			t.Logf("with %s:\n%s", drawn, output)
		}
		first += count
	}
}

// drawThresholds makes about percent of them tiny, since one that is may keep a run from reaching another.
func drawThresholds(t *testing.T, random *rand.Rand, percent int) (overlay string, drawn []string) {
	t.Helper()
	contents := map[string]string{}
	for _, c := range thresholds {
		if value := c.low + random.IntN(c.high-c.low+1); random.IntN(100) < percent {
			c.set(t, contents, value)
			drawn = append(drawn, fmt.Sprintf("%s=%d", c.name, value))
		}
	}
	return writeOverlay(t, contents), drawn
}

// set edits the file that declares the threshold, and keeps it in contents under its path.
func (c *threshold) set(t *testing.T, contents map[string]string, value int) {
	t.Helper()
	folder, _ := filepath.Abs(filepath.Join("..", c.folder))
	paths, _ := filepath.Glob(filepath.Join(folder, "*.go"))
	for _, path := range paths {
		source, edited := contents[path]
		if !edited {
			original, _ := os.ReadFile(path) // What cannot be read declares nothing.
			source = string(original)
		}
		if strings.HasSuffix(path, "_test.go") || !strings.Contains(source, c.name) {
			continue
		}
		if old := constantIn(source, c.name); old != nil {
			contents[path] = source[:old.Pos()-1] + strconv.Itoa(value) + source[old.End()-1:]
			return
		}
	}
	t.Fatalf("%s has no constant %s; if it has moved or gone, change the list of thresholds", c.folder, c.name)
}

// constantIn returns the value of a file's top-level constant, or nil. Its positions count from one.
func constantIn(source, name string) ast.Expr {
	file, _ := parser.ParseFile(token.NewFileSet(), "", source, parser.SkipObjectResolution)
	for _, declaration := range file.Decls {
		block, ok := declaration.(*ast.GenDecl)
		if !ok || block.Tok != token.CONST {
			continue
		}
		for _, spec := range block.Specs {
			values := spec.(*ast.ValueSpec)
			if i := slices.IndexFunc(values.Names, func(id *ast.Ident) bool { return id.Name == name }); i >= 0 {
				return values.Values[i]
			}
		}
	}
	return nil
}
