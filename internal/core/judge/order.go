package judge

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Contends reports whether pay may depend on the finding's place among the member's others of its window.
func (r *Record) Contends(f *evidence.Finding, policy *model.Policy) bool {
	return r.second().Contends(f, policy)
}
