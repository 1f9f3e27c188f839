package node

import (
	"context"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
)

// keepCredentials has each change of the staff's and the site's tokens reach this node's snapshot. The metrics and
// the status must work without a majority, and a node that starts without one may know only its snapshot.
func (n *node) keepCredentials(ctx context.Context) {
	var kept []directory.Credential
	repeat(ctx, n.period, func() {
		present := slices.Concat(n.directory.Credentials(directory.HolderStaff), n.directory.Credentials(directory.HolderSite),
			n.directory.Credentials(directory.HolderOperator))
		if !slices.EqualFunc(present, kept, func(a, b directory.Credential) bool { return a.Hash == b.Hash }) {
			n.cluster.SnapshotDirectorySoon()
			kept = present
		}
	})
}
