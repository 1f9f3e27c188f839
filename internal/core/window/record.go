package window

import (
	"crypto/sha256"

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

// Digest is the first half of the SHA-256 of a evidence.Result's encoding.
type Digest [16]byte

// DigestOf returns the digest that replay compares.
func DigestOf(result *evidence.Result) Digest {
	sum := sha256.Sum256(codec.Encode(result))
	return Digest(sum[:len(Digest{})])
}

// The bounds of one Chunk, so that a storm's result does not become one huge log
// entry. Its scorer state alone can be larger than a cluster takes.
const (
	ChunkFindingsMax         = 2048
	ChunkScorerStateBytesMax = 1 << 20
)

// Chunk is part of a sealed window's result. Chunks are accepted in order, once each.
type Chunk struct {
	ID
	Index       int
	Findings    []evidence.Finding
	ScorerState []byte // the next piece of it
	// Last finalizes the window. Only that chunk has the fields below.
	Last        bool
	RevisitAtMs int64
	Digest      Digest
	Matches     []evidence.Match
}

// Code implements codec.Value.
func (ch *Chunk) Code(c *codec.Coder) {
	ch.ID.Code(c)
	codec.Int(c, &ch.Index)
	codec.Slice(c, &ch.Findings)
	codec.Bytes(c, &ch.ScorerState)
	matched := len(ch.Matches) > 0
	if codec.Flags(c, &ch.Last, &matched); matched {
		codec.Slice(c, &ch.Matches)
	}
	if ch.Last {
		codec.Int(c, &ch.RevisitAtMs)
		codec.Fixed(c, ch.Digest[:])
	}
}

// Chunks splits the result of scoring in. There is always at least one.
func Chunks(in *evidence.Inputs, result *evidence.Result) []Chunk {
	id := ID{InfoHash: in.InfoHash, StartMs: in.Window.FromMs}
	var chunks []Chunk
	for findings, scorerState := result.Findings, result.ScorerState; len(chunks) == 0 || len(findings)+len(scorerState) > 0; {
		n, size := min(len(findings), ChunkFindingsMax), min(len(scorerState), ChunkScorerStateBytesMax)
		chunks = append(chunks, Chunk{ID: id, Index: len(chunks), Findings: findings[:n], ScorerState: scorerState[:size]})
		findings, scorerState = findings[n:], scorerState[size:]
	}
	last := &chunks[len(chunks)-1]
	last.Last, last.RevisitAtMs, last.Digest, last.Matches = true, result.RevisitAtMs, DigestOf(result), result.Matches
	return chunks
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

// appendRecord appends a Record whose inputs are encoded already. Unless complete
// is set, it leaves out a scorer state that the run gives.
func appendRecord(dst []byte, digest Digest, inputs []byte, complete bool) []byte {
	in, _ := evidence.Head(inputs) // the shard encoded them itself
	windows := int64(runWindows)
	if len(in.ScorerState) > largeScorerStateBytes {
		windows = largeRunWindows
	}
	// The previous window began in the run if one of full length would have.
	follows := !complete && in.PreviousMs > 0 && in.PreviousMs-in.Policy.WindowMs >= runStartMs(in.Window.FromMs, windows, &in.Policy)
	c := codec.Encoder(dst)
	(&Record{Digest: digest[:], Follows: follows}).codeHead(&c, in.Policy.CompactHistory)
	if follows {
		return evidence.AppendWithoutScorerState(c.Buffer(), inputs)
	}
	return append(c.Buffer(), inputs...)
}
