package window

import (
	"crypto/sha256"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
)

// Digest is the first half of the SHA-256 of a evidence.Result's encoding.
type Digest [16]byte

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

	// encoded, if it has any, stands for Findings.
	encoded encodedFindings
}

type encodedFindings struct {
	count int
	bytes []byte
}

// FindingCount returns how many findings it has.
func (ch *Chunk) FindingCount() int { return len(ch.Findings) + ch.encoded.count }

// Code implements codec.Value.
func (ch *Chunk) Code(c *codec.Coder) {
	ch.code(c, func() {
		if ch.encoded.count > 0 && !c.Decoding() {
			codec.Len(c, ch.encoded.count)
			codec.Fixed(c, ch.encoded.bytes)
		} else {
			codec.Slice(c, &ch.Findings)
		}
		codec.Bytes(c, &ch.ScorerState)
	})
}

func (ch *Chunk) code(c *codec.Coder, findingsAndState func()) {
	ch.ID.Code(c)
	codec.Int(c, &ch.Index)
	findingsAndState()
	matched := len(ch.Matches) > 0
	if codec.Flags(c, &ch.Last, &matched); matched {
		codec.Slice(c, &ch.Matches)
	}
	if ch.Last {
		codec.Int(c, &ch.RevisitAtMs)
		codec.Fixed(c, ch.Digest[:])
	}
}

// SkimmedChunks is a list of chunks as a replica reads it, which only passes their findings and states on.
// It points into its input, cannot be encoded, and decodes into the memory that it has.
type SkimmedChunks struct {
	Chunks   []SkimmedChunk
	findings []evidence.EncodedFinding
	finding  evidence.Finding
}

// SkimmedChunk has Encoded in place of Findings.
type SkimmedChunk struct {
	Chunk
	Encoded []evidence.EncodedFinding
}

// Code implements codec.Value.
func (l *SkimmedChunks) Code(c *codec.Coder) {
	l.Release()
	for n := codec.Len(c, 0); n > 0 && c.Err() == nil; n-- {
		l.Chunks = append(l.Chunks, SkimmedChunk{})
		ch, first := &l.Chunks[len(l.Chunks)-1], len(l.findings)
		ch.code(c, func() {
			for n := codec.Len(c, 0); n > 0 && c.Err() == nil; n-- {
				l.findings = append(l.findings, l.finding.Skim(c))
			}
			codec.Borrowed(c, &ch.ScorerState)
		})
		ch.Encoded = l.findings[first:]
	}
}

// Release empties the list, and lets go of its input.
func (l *SkimmedChunks) Release() {
	clear(l.Chunks)
	clear(l.findings)
	l.Chunks, l.findings = l.Chunks[:0], l.findings[:0]
}

// Chunker splits one result after another. It encodes each finding once, for both the digest and its chunk. Its zero value is ready.
type Chunker struct {
	// coder has the results since the last Reset.
	coder codec.Coder
	// parts has the last result's findings, by chunk.
	parts []encodedFindings
}

// Reset ends the life of the chunks so far.
func (k *Chunker) Reset() { k.coder = codec.Encoder(k.coder.Buffer()[:0]) }

// Append appends the chunks of the result of scoring in. There is always at least one. They
// are only for encoding, and do not point to the result's findings.
func (k *Chunker) Append(chunks []Chunk, in *evidence.Inputs, result *evidence.Result) []Chunk {
	first := len(chunks)
	chunks = appendChunks(chunks, in, result, k.digest(result))
	for i := range chunks[first:] {
		if chunks[first+i].Findings = nil; i < len(k.parts) {
			chunks[first+i].encoded = k.parts[i]
		}
	}
	return chunks
}

func appendChunks(chunks []Chunk, in *evidence.Inputs, result *evidence.Result, digest Digest) []Chunk {
	id := ID{InfoHash: in.InfoHash, StartMs: in.Window.FromMs}
	for i, findings, scorerState := 0, result.Findings, result.ScorerState; i == 0 || len(findings)+len(scorerState) > 0; i++ {
		n, size := min(len(findings), ChunkFindingsMax), min(len(scorerState), ChunkScorerStateBytesMax)
		chunks = append(chunks, Chunk{ID: id, Index: i, Findings: findings[:n], ScorerState: scorerState[:size]})
		findings, scorerState = findings[n:], scorerState[size:]
	}
	last := &chunks[len(chunks)-1]
	last.Last, last.RevisitAtMs, last.Digest, last.Matches = true, result.RevisitAtMs, digest, result.Matches
	return chunks
}

// findingBytes is a little more than most take.
const findingBytes = 160

// digest encodes a result, and keeps its findings' part of that.
func (k *Chunker) digest(result *evidence.Result) Digest {
	c := &k.coder
	c.Reserve(findingBytes*len(result.Findings) + len(result.ScorerState))
	start := len(c.Buffer())
	var kept int
	k.parts = k.parts[:0]
	result.CodeWith(c, func() {
		codec.Len(c, len(result.Findings))
		for findings := range slices.Chunk(result.Findings, ChunkFindingsMax) {
			from := len(c.Buffer())
			for i := range findings {
				findings[i].Code(c)
			}
			k.parts = append(k.parts, encodedFindings{len(findings), c.Buffer()[from:]})
		}
		kept = len(c.Buffer())
	})
	sum := sha256.Sum256(c.Buffer()[start:])
	*c = codec.Encoder(c.Buffer()[:kept])
	return Digest(sum[:len(Digest{})])
}

// Chunks returns those of one result, with their Findings.
func Chunks(in *evidence.Inputs, result *evidence.Result) []Chunk {
	return appendChunks(nil, in, result, DigestOf(result))
}

// DigestOf returns the digest that replay compares.
func DigestOf(result *evidence.Result) Digest { return new(Chunker).digest(result) }
