package storage

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// PartialBytesMax bounds a Report's Partial.
const PartialBytesMax = 256

// Report is a witness's word on one try.
type Report struct {
	Member     model.MemberID `json:"member"`
	Draw       uint64         `json:"draw" help:"The task's number."`
	Assignment uint64         `json:"assignment" help:"The task's id."`
	Result     Result         `json:"result" help:"good_piece, junk, no_answer, choked or unfinished."`
	Piece      uint32         `json:"piece"`
	Partial    string         `json:"partial,omitempty" help:"For an unfinished piece, up to 256 bytes that the next try's task will carry."`
	Ports      []Port         `json:"ports,omitempty" help:"Up to four of the member's ports, and whether they answered."`
}

// Code implements codec.Value.
func (r *Report) Code(c *codec.Coder) {
	r.Member.Code(c)
	codec.Uint(c, &r.Draw)
	codec.Uint(c, &r.Assignment)
	codec.String(c, &r.Result)
	codec.Uint(c, &r.Piece)
	codec.String(c, &r.Partial)
	codec.Slice(c, &r.Ports)
}

// A try lasts for PatienceMs after the member's next announce, or for CallMs if there has been no connection by then.
// Clients keep their own pace however short the interval is, so both have a floor. Those are measured.

// PatienceMs is 20 minutes by default.
func PatienceMs(intervalMs int64) int64 { return max(2*intervalMs/3, 120_000) }

// CallMs is 15 minutes by default.
func CallMs(intervalMs int64) int64 { return max(intervalMs/2, 30_000) }
