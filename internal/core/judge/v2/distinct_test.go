package v2

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestDistinctCountsEachMemberOnce(t *testing.T) {
	for salt := range uint64(10) {
		d, next := distinct{salt: salt}, 32
		for n := 1; n <= 1<<20; n++ {
			d.add(model.MemberID(n))
			d.add(model.MemberID(1 + n/2))
			if n == next {
				if share := d.count() / float64(n); share < 0.78 || share > 1.22 {
					t.Errorf("salt %d: %d members count as %.0f", salt, n, d.count())
				}
				next *= 2
			}
		}
	}
}
