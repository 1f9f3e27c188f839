package backtest

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/truth"
	"github.com/lanternhold/lanternhold/internal/trace"
)

const recorded = "../../../testdata/traces/"

var minute = Options{WindowMs: 60_000, IntervalMs: 60_000}

func load(t testing.TB, path string) []byte {
	t.Helper()
	file, err := trace.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func run(t testing.TB, text []byte, options Options) []Result {
	t.Helper()
	results, err := Run(t.Context(), bytes.NewReader(text), options)
	if err != nil {
		t.Fatal(err)
	}
	return results
}

func TestRecordedTracesAreExactAndConvictNobodyHonest(t *testing.T) {
	paths, _ := filepath.Glob(recorded + "*.jsonl.gz")
	if len(paths) != 10 {
		t.Fatalf("found %d traces", len(paths))
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			members, err := truth.ReadFile(truth.PathBeside(path))
			if err != nil {
				t.Fatal(err)
			}
			judged := map[model.MemberID]int64{}
			options := minute
			options.OnStep = func(step *ledger.StoredStep) { judged[step.Member] += step.Outcome.Verdict.Claimed }
			results := run(t, load(t, path), options)
			if len(results) != len(members) {
				t.Fatalf("%d results for %d members", len(results), len(members))
			}
			for i, got := range results {
				want := members[i]
				if got.Member != want.Member || got.Claimed != want.ClaimedUploaded || judged[got.Member] != got.Claimed || got.Held < 0 {
					t.Errorf("got %+v with verdicts on %d bytes, want %+v", got, judged[got.Member], want)
				}
				if want.Role == "honest" && (got.Standing == judge.Convicted || got.GuiltyVerdicts > 0) {
					t.Errorf("honest member found guilty: %+v", got)
				}
			}
		})
	}
}

func TestRepeatsPackingAndParallelismChangeNothing(t *testing.T) {
	text := load(t, recorded+"real-a-ring.jsonl.gz")
	want := run(t, text, minute)

	parallel := minute
	parallel.Parallel = true
	if !reflect.DeepEqual(run(t, text, parallel), want) {
		t.Error("working on shards side by side changed the results")
	}
	packing := minute
	packing.Archives = func(fsm.Group) fsm.Archive { return new(fsm.MemoryArchive) }
	if !reflect.DeepEqual(run(t, text, packing), want) {
		t.Error("scoring from packed inputs changed the results")
	}
	var doubled []byte
	for line := range bytes.Lines(text) {
		doubled = append(append(doubled, line...), line...)
	}
	if !reflect.DeepEqual(run(t, doubled, minute), want) {
		t.Error("repeating every line changed the results")
	}
}

func TestBadTraceNamesLineAndField(t *testing.T) {
	const (
		hash     = "029a0dbcf8392eeb59c7801f4f35b46e49edea49"
		announce = `{"type":"announce","at":5000,"member":1,"info_hash":"` + hash + `","peer_id":"` + hash +
			`","ip":"10.0.0.1","port":1,"uploaded":0,"downloaded":0,"left":0}` + "\n"
		start = `{"type":"member","id":1,"passkey":"0123456789abcdef0123456789abcdef"}` + "\n" +
			`{"type":"torrent","info_hash":"` + hash + `","size":9,"piece_length":3}` + "\n" + announce
	)
	for _, c := range []struct{ old, new, field string }{
		{`"at":5000`, `"at":4999`, "at"},
		{`"at":5000,`, ``, "at"},
		{`"member":1`, `"member":2`, "member"},
		{`"info_hash":"0`, `"info_hash":"1`, "info_hash"},
		{`"announce"`, `"peer"`, "type"},
	} {
		results, err := Run(t.Context(), strings.NewReader(start+strings.Replace(announce, c.old, c.new, 1)), minute)
		if got, ok := errors.AsType[*trace.Error](err); !ok || got.Line != 4 || got.Field != c.field || results != nil {
			t.Errorf("%s -> %s: %v", c.old, c.new, err)
		}
	}
	for text, want := range map[string]string{"": "empty", strings.Replace(start, "5000", "1799101746", 1): "milliseconds"} {
		if _, err := Run(t.Context(), strings.NewReader(text), minute); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestOnlyAnUnusualSilenceIsAnOutage(t *testing.T) {
	const intervalMs = 1_800_000
	count := func(gapMs func(line int) int64) (outages int) {
		s, atMs := silences{intervalMs: intervalMs}, int64(1)
		for line := range 20_000 {
			atMs += gapMs(line)
			if _, found := s.outageBefore(atMs); found {
				outages++
			}
		}
		return outages
	}
	steady := func(line int) int64 { return map[int]int64{9000: 600_000}[line] + 1000 }
	bursts := func(line int) int64 { return map[int]int64{0: intervalMs}[line%500] }
	if got := count(steady); got != 1 {
		t.Errorf("ten silent minutes in steady traffic: %d outages", got)
	}
	if got := count(bursts); got != 0 {
		t.Errorf("all peers announcing at once: %d outages", got)
	}
}
