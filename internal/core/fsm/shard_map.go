package fsm

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ShardMap returns the newest Layout that its node knows. A node knows of a split before it
// passes on any answer that was given after it.
//
// Its methods may each see another version. Work that needs several calls to agree takes one Layout.
type ShardMap func() Layout

// Fixed returns the map of a host that never splits.
func (l Layout) Fixed() ShardMap { return func() Layout { return l } }

// TorrentGroup is Layout's. The shard answers ErrMoved if it has split since.
func (m ShardMap) TorrentGroup(hash model.InfoHash) Group { return m().TorrentGroup(hash) }

// TorrentGroups is Layout's. Use Steady to be sure that their answers cover every torrent.
func (m ShardMap) TorrentGroups() []Group { return m().TorrentGroups() }

// Lineage is Layout's, for the shard that holds a torrent.
func (m ShardMap) Lineage(hash model.InfoHash) []Group { return m().Lineage(m.TorrentGroup(hash)) }

// MemberGroup is Layout's.
func (m ShardMap) MemberGroup(member model.MemberID) Group { return m().MemberGroup(member) }

// MemberGroups is Layout's.
func (m ShardMap) MemberGroups() []Group { return m().MemberGroups() }

// steadyAttemptsMax is chosen. Splits come far more slowly than most work ends.
const steadyAttemptsMax = 4

// Steady repeats work until no split has come to light meanwhile. Each shard that answered then held
// exactly the torrents that the map gave it, so none was missed or seen twice.
func Steady[T any](m ShardMap, work func() (T, error)) (none T, _ error) {
	for range steadyAttemptsMax {
		before := m()
		if result, err := work(); m() == before {
			return result, err
		}
	}
	return none, fmt.Errorf("%w: shards are being split", ErrUnavailable)
}
