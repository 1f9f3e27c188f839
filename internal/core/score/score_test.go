package score

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
)

func TestUnknownVersionsAreErrors(t *testing.T) {
	for _, version := range []uint8{0, 99} {
		if _, err := Window(&evidence.Inputs{Version: version}); err == nil {
			t.Errorf("version %d was scored", version)
		}
	}
}
