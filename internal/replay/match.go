package replay

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// A matcher checks that each finding in members' histories is one that its window
// gives, and was judged once. Histories come by member and windows by torrent, and
// months of either do not fit in memory, so digests of both go to temporary files
// by window, and are compared one file at a time.
//
// The reverse does not hold: a finding may still be in an outbox, and one that
// changes nothing is not kept.
type matcher struct {
	seed   maphash.Seed
	layout fsm.Layout

	parts []*part
}

const matcherParts = 128

// part is one temporary file of marks.
type part struct {
	sync.Mutex
	file    *os.File
	writer  *bufio.Writer
	scratch []byte
}

// mark is a window (without a Finding), a finding that it gives (without a Step),
// or a finding in a member's history. They sort in that order.
type mark struct {
	Window, Finding uint64
	Member          uint64
	Step            uint32
	// With a Step, these place its window.
	Shard   uint16
	StartMs int64
}

// Code implements codec.Value.
func (k *mark) Code(c *codec.Coder) {
	codec.Uint(c, &k.Window)
	codec.Uint(c, &k.Finding)
	codec.Uint(c, &k.Member)
	codec.Uint(c, &k.Step)
	codec.Uint(c, &k.Shard)
	codec.Int(c, &k.StartMs)
}

func newMatcher(layout fsm.Layout) (*matcher, error) {
	m := &matcher{seed: maphash.MakeSeed(), layout: layout}
	for range matcherParts {
		file, err := os.CreateTemp("", "lanternhold-replay-")
		if err == nil {
			m.parts = append(m.parts, &part{file: file, writer: bufio.NewWriter(file)})
			err = os.Remove(file.Name()) // so that it is gone however the process ends
		}
		if err != nil {
			m.close()
			return nil, err
		}
	}
	return m, nil
}

func (m *matcher) close() {
	for _, p := range m.parts {
		_ = p.file.Close() // nothing in it is wanted
	}
}

func (m *matcher) add(id window.ID, finding *evidence.Finding, k mark) {
	k.Window = maphash.Comparable(m.seed, id)
	p := m.parts[k.Window%matcherParts]
	p.Lock()
	defer p.Unlock()
	if finding != nil {
		p.scratch = codec.Append(p.scratch[:0], finding)
		k.Finding = maphash.Bytes(m.seed, p.scratch) | 1
	}
	p.scratch = codec.Append(p.scratch[:0], &k)
	_, _ = p.writer.Write(p.scratch) // Flush reports a failure
}

func (m *matcher) addWindow(id window.ID, findings []evidence.Finding) {
	m.add(id, nil, mark{})
	for i := range findings {
		m.add(id, &findings[i], mark{})
	}
}

func (m *matcher) addStep(step *ledger.StoredStep) {
	if f := &step.Finding; step.Kind == ledger.StepFinding {
		m.add(window.ID{InfoHash: f.InfoHash, StartMs: f.WindowStartMs}, f, mark{
			Member: uint64(step.Member), Step: step.Position.Steps(), Shard: uint16(m.layout.TorrentGroup(f.InfoHash).Index()), StartMs: f.WindowStartMs,
		})
	}
}

// compare passes each mismatch to differs, and counts the windows that have expired. It
// calls retention only if a window is absent.
func (m *matcher) compare(retention func() (api.Retention, error), differs func(error)) (expired int64, _ error) {
	for _, p := range m.parts {
		marks, err := p.read()
		if err != nil {
			return expired, fmt.Errorf("replay's temporary files: %w", err)
		}
		var recorded bool
		for i, k := range marks {
			first := i == 0 || marks[i-1].Window != k.Window
			if first {
				recorded = k.Finding == 0
			}
			switch {
			case first && !recorded:
				kept, err := retention()
				if err != nil {
					return expired, err
				}
				if m.hasExpired(&k, kept) {
					expired++
				} else {
					differs(fmt.Errorf("member %d, step %d: its window is missing, and has not expired", k.Member, k.Step))
				}
			case k.Step == 0 || !recorded:
			case marks[i-1].Finding != k.Finding:
				differs(fmt.Errorf("member %d, step %d: its finding is not one that its window gives", k.Member, k.Step))
			case marks[i-1].Step != 0:
				differs(fmt.Errorf("member %d, step %d: its finding was already judged at step %d", k.Member, k.Step, marks[i-1].Step))
			}
		}
	}
	return expired, nil
}

// hasExpired reports whether any shard that may have recorded a step's window has deleted its day.
func (m *matcher) hasExpired(k *mark, kept api.Retention) bool {
	return slices.ContainsFunc(m.layout.Lineage(fsm.NewGroup(fsm.KindTorrent, int(k.Shard))), func(shard fsm.Group) bool {
		return shard.Index() < len(kept.KeptFromMs) && k.StartMs < kept.KeptFromMs[shard.Index()]
	})
}

func (p *part) read() (marks []mark, _ error) {
	flushed := p.writer.Flush()
	_, rewound := p.file.Seek(0, io.SeekStart)
	encoded, err := io.ReadAll(p.file)
	c := codec.Decoder(encoded)
	for len(c.Buffer()) > 0 {
		marks = append(marks, mark{})
		marks[len(marks)-1].Code(&c)
	}
	slices.SortFunc(marks, func(a, b mark) int {
		return cmp.Or(cmp.Compare(a.Window, b.Window), cmp.Compare(a.Finding, b.Finding), cmp.Compare(a.Step, b.Step))
	})
	return marks, errors.Join(flushed, rewound, err, c.Err())
}
