package window

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ID names one window of one torrent.
type ID struct {
	InfoHash model.InfoHash
	StartMs  int64
}

// Code implements codec.Value.
func (id *ID) Code(c *codec.Coder) {
	id.InfoHash.Code(c)
	codec.Int(c, &id.StartMs)
}

const (
	// The second version goes with packed inputs. It has a shorter digest, and may lack the scorer state.
	firstRecordVersion, recordVersion = 1, 2
	// shortDigestBytes is enough against accidents. Whoever could forge inputs could forge a digest of any length.
	shortDigestBytes = 8

	// The first record of each run of this many windows is complete, which bounds
	// how many must be scored to replay one.
	runWindows = 48
	// A swarm with a large carry is slow to score, so its runs are cut into parts.
	largeScorerStateBytes, largeRunWindows = 1 << 20, 6
)

// Record is a finalized window as the archive keeps it.
type Record struct {
	// Digest is the start of the result's.
	Digest []byte
	// Follows is set when Inputs lacks its ScorerState, which was a third of all recorded
	// bytes. Scoring the previous record gives it again: see Replay.
	Follows bool
	Inputs  evidence.Inputs
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Coder) {
	r.codeHead(c, r.Inputs.Policy.CompactHistory)
	r.Inputs.Code(c)
}

func (r *Record) codeHead(c *codec.Coder, packed bool) {
	version, digestBytes := uint8(firstRecordVersion), len(Digest{})
	if packed || c.Decoding() {
		version = recordVersion
	}
	if codec.Version(c, "window record", version) == recordVersion {
		codec.Bool(c, &r.Follows)
		digestBytes = shortDigestBytes
	}
	if c.Decoding() {
		r.Digest = make([]byte, digestBytes)
	}
	codec.Fixed(c, r.Digest[:digestBytes])
}

// runStartMs returns the start of the run that holds a window. A run lies within
// a day, which expires as a whole.
func runStartMs(windowStartMs, windows int64, policy *model.Policy) int64 {
	sinceMidnightMs := max(0, windowStartMs) % model.DayMs
	return windowStartMs - sinceMidnightMs%(windows*max(1, policy.WindowMs))
}

// NeededFromMs returns the start of the first window that may be needed to replay a given one.
func NeededFromMs(windowStartMs int64, policy *model.Policy) int64 {
	if !policy.CompactHistory {
		return windowStartMs
	}
	return runStartMs(windowStartMs, runWindows, policy)
}

// appendRecord appends the start of a Record whose inputs are encoded already, and have been read into head. The rest
// lies in those. Unless complete is set, it leaves out a scorer state that the run gives.
func appendRecord(dst []byte, digest Digest, inputs []byte, head *evidence.HeadReader, complete bool) (start, rest []byte) {
	in, windows := &head.Inputs, int64(runWindows)
	if len(in.ScorerState) > largeScorerStateBytes {
		windows = largeRunWindows
	}
	// The previous window began in the run if one of full length would have.
	follows := !complete && in.PreviousMs > 0 && in.PreviousMs-in.Policy.WindowMs >= runStartMs(in.Window.FromMs, windows, &in.Policy)
	c := codec.Encoder(dst)
	(&Record{Digest: digest[:], Follows: follows}).codeHead(&c, in.Policy.CompactHistory)
	if follows {
		return head.AppendWithoutScorerState(c.Buffer(), inputs[:head.Len()]), inputs[head.Len():]
	}
	return c.Buffer(), inputs
}
