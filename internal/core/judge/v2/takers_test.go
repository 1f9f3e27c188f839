package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
)

func TestACircleCountsEachSwarmOnce(t *testing.T) {
	for _, swarms := range []byte{3, 40} {
		m := newMember(t)
		for range 8 {
			for swarm := range swarms {
				f := backed(miB)
				f.InfoHash[0], f.Takers = swarm, []evidence.Part{{Member: 2, Bytes: miB}}
				m.claim(f)
			}
		}
		if takers := m.Circle().Takers; len(takers) != 1 || takers[0].Swarms != swarms || takers[0].Bytes != m.Claimed {
			t.Errorf("%d swarms gave %+v", swarms, takers)
		}
	}
}
