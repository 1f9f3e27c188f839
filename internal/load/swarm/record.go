package swarm

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/lanternhold/lanternhold/internal/offline/truth"
)

const truthSuffix, recordSuffix = ".truth.jsonl", ".record.json"

// Record is what really happened on one machine, or on several together.
type Record struct {
	Machines int            `json:"machines"`
	Truth    []truth.Member `json:"-"`
	// Storm is the latency of the storm's announces, and Quiet that of the rest.
	Quiet *Latency `json:"quiet"`
	Storm *Latency `json:"storm"`
	// Timeline has both kinds together.
	Timeline Timeline `json:"timeline"`
	// Announces and Control are kept only in a run with a bare handler.
	Announces BySecond `json:"announces"`
	Control   BySecond `json:"control"`
	// Completed counts finished downloads.
	Completed int64 `json:"completed"`
	// Unanswered counts the announces that were given up. The truth leaves them
	// out, though the tracker may have counted them.
	Unanswered int64 `json:"unanswered"`
}

func newRecord() *Record { return &Record{Quiet: newLatency(), Storm: newLatency()} }

// Write stores the record as two files in dir, named for the machine.
func (r *Record) Write(dir string, index int) error {
	stem := filepath.Join(dir, fmt.Sprintf("machine-%d", index))
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return errors.Join(truth.WriteFile(stem+truthSuffix, r.Truth), os.WriteFile(stem+recordSuffix, encoded, 0o644))
}

// ReadRecords merges all the records at or below dir.
func ReadRecords(dir string) (*Record, error) {
	all := newRecord()
	err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if stem, ok := strings.CutSuffix(path, recordSuffix); ok && err == nil {
			return all.add(stem)
		}
		return err
	})
	if err == nil && all.Machines == 0 {
		err = fmt.Errorf("%s holds no *%s file", dir, recordSuffix)
	}
	return all, err
}

func (r *Record) add(stem string) error {
	encoded, err := os.ReadFile(stem + recordSuffix)
	if err != nil {
		return err
	}
	var one Record
	if err := json.Unmarshal(encoded, &one); err != nil {
		return fmt.Errorf("%s: %w", stem+recordSuffix, err)
	}
	if one.Quiet == nil || one.Storm == nil {
		return fmt.Errorf("%s: quiet and storm must both be present", stem+recordSuffix)
	}
	members, err := truth.ReadFile(stem + truthSuffix)
	r.Truth = append(r.Truth, members...)
	r.Quiet.merge(one.Quiet)
	r.Storm.merge(one.Storm)
	r.Timeline.merge(&one.Timeline)
	r.Announces.merge(one.Announces.Counts)
	r.Control.merge(one.Control.Counts)
	r.Machines += one.Machines
	r.Completed += one.Completed
	r.Unanswered += one.Unanswered
	return err
}

func (r *Record) String() string {
	var uploaded float64
	for _, m := range r.Truth {
		uploaded += float64(m.TrueUploaded)
	}
	text := fmt.Sprintf("%d members on %d machines uploaded %.2f GB and completed %d downloads. %d announces were given up.\nAnnounces: %s\n",
		len(r.Truth), r.Machines, uploaded/1e9, r.Completed, r.Unanswered, r.Quiet)
	if r.Storm.micros.TotalCount()+r.Storm.failures > 0 {
		text += fmt.Sprintf("Storm:     %s\n", r.Storm)
	}
	return text
}
