package v2

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// goodPiece is a whole proof from an audit.
func goodPiece(member model.MemberID, host model.HostID, during model.Period) evidence.Observation {
	const bytes = 16 << 10
	return evidence.Observation{
		Session: uint64(member) + uint64(during.FromMs), Host: host, Member: member, Period: during,
		Received: bytes, Verified: bytes, TakeBytes: bytes, WantedMs: -1, UnchokedMs: -1, Final: true, Audit: true,
	}
}
