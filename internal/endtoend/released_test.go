package endtoend_test

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/freeport"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// Each folder in released holds what one release stored. They are never changed
// or removed: a later release must open them, and replay them identically.
const released = "../../testdata/released"

// stored is what must stay true of one member.
type stored struct {
	Claimed  int64
	Verdicts []storedVerdict
}

type storedVerdict struct {
	N           int64   `json:"n"`
	InfoHash    string  `json:"info_hash"`
	WindowStart int64   `json:"window_start"`
	Verdict     string  `json:"verdict"`
	Score       float64 `json:"score"`
	Claimed     int64   `json:"claimed"`
	Credited    int64   `json:"credited"`
}

// verdicts reads a member's whole history.
func (s *site) verdicts(member int) (all []storedVerdict) {
	s.t.Helper()
	for {
		var page struct{ Verdicts []storedVerdict }
		must(s.t, s.api.JSON(s.t.Context(), http.MethodGet, fmt.Sprintf("/v1/members/%d/verdicts?after=%d", member, len(all)), nil, &page))
		if len(page.Verdicts) == 0 {
			return all
		}
		all = append(all, page.Verdicts...)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The files of a release. The earlier ones lack some of the last four.
const (
	expectedFile    = "expected.json"
	backupFile      = "backup.zip"
	clusterFile     = "cluster.zip"
	continuousFile  = "continuous.zip"    // the follower's folder, its key, and when its cluster was lost
	tailFile        = "tail.json"         // further members, who are only in the logs of clusterFile
	answersFile     = "answers.json"      // the API's answers by their paths
	tailAnswersFile = "tail-answers.json" // those that only clusterFile gives
)

func TestReleasedDataOpensAndReplays(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	samples, err := filepath.Glob(filepath.Join(released, "*", "*.zip"))
	if err != nil || len(samples) == 0 {
		t.Fatalf("no released data: %v", err)
	}
	opens := map[string]func(t *testing.T, file, dir string){backupFile: restoreAlone, clusterFile: unpack, continuousFile: restoreContinuous}
	for _, sample := range samples {
		folder, name := filepath.Split(sample)
		t.Run(filepath.Base(folder)+"/"+name, func(t *testing.T) {
			var want map[int]stored
			var answers map[string]any
			text, err := os.ReadFile(filepath.Join(folder, expectedFile))
			must(t, errors.Join(err, json.Unmarshal(text, &want)))
			mergeIfPresent(t, filepath.Join(folder, answersFile), &answers)
			if name == clusterFile {
				mergeIfPresent(t, filepath.Join(folder, tailFile), &want)
				mergeIfPresent(t, filepath.Join(folder, tailAnswersFile), &answers)
			}
			dir := filepath.Join(t.TempDir(), "cluster")
			opens[name](t, sample, dir)
			s := newSite(t, &localtest.Start(t, local.Options{Dir: dir}).Description)
			for member, was := range want {
				s.awaitMember(member, func(m api.Member) bool { return m.Claimed == was.Claimed })
				if got := s.verdicts(member); !slices.Equal(got[:min(len(got), len(was.Verdicts))], was.Verdicts) {
					t.Errorf("member %d has the verdicts %v, and had %v", member, got, was.Verdicts)
				}
			}
			for path, was := range answers {
				if got := s.readJSON(path); !extends(got, was) {
					t.Errorf("%s answers %v, and answered %v", path, got, was)
				}
			}
			s.replay()
		})
	}
}

func mergeIfPresent(t *testing.T, file string, into any) {
	t.Helper()
	if text, err := os.ReadFile(file); !errors.Is(err, os.ErrNotExist) {
		must(t, errors.Join(err, json.Unmarshal(text, into)))
	}
}

func (s *site) readJSON(path string) (answer map[string]any) {
	s.t.Helper()
	must(s.t, s.api.JSON(s.t.Context(), http.MethodGet, path, nil, &answer))
	return answer
}

// extends reports whether one decoded JSON value is the other, but for further fields and longer lists.
func extends(got, was any) bool {
	switch was := was.(type) {
	case map[string]any:
		fields, ok := got.(map[string]any)
		for name, value := range was {
			ok = ok && extends(fields[name], value)
		}
		return ok
	case []any:
		items, ok := got.([]any)
		return ok && len(items) >= len(was) && slices.EqualFunc(items[:len(was)], was, extends)
	default:
		return got == was
	}
}

func restoreAlone(t *testing.T, file, dir string) {
	t.Helper()
	run(t, "restore", "--dir", dir, "--nodes", "1", file)
}

func restoreContinuous(t *testing.T, file, dir string) {
	t.Helper()
	from := t.TempDir()
	extract(t, file, from)
	lostAt, err := os.ReadFile(filepath.Join(from, "lost-at"))
	must(t, err)
	run(t, "restore", "--dir", dir, "--nodes", "1", filepath.Join(from, "backup"), "--identity", filepath.Join(from, "key"), "--lost-at", string(lostAt))
}

func extract(t *testing.T, file, dir string) {
	t.Helper()
	archive, err := zip.OpenReader(file)
	must(t, err)
	defer archive.Close()
	must(t, os.CopyFS(dir, archive))
}

// unpack extracts a cluster's folder, and moves it to ports that are free here.
func unpack(t *testing.T, file, dir string) {
	t.Helper()
	extract(t, file, dir)
	paths, err := filepath.Glob(filepath.Join(dir, "node-*", "node.toml"))
	must(t, err)
	moved := map[string]string{}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		must(t, err)
		rewritten := regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllStringFunc(string(text), func(old string) string {
			if moved[old] == "" {
				addrs, err := freeport.Addrs("127.0.0.1", 1)
				must(t, err)
				moved[old] = addrs[0]
			}
			return moved[old]
		})
		must(t, os.WriteFile(path, []byte(rewritten), 0o600))
	}
}
