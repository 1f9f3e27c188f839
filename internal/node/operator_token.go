package node

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

var errStaleToken = fmt.Errorf("this node's token_file holds a token that was replaced, or that the other nodes do not have: %w", api.ErrUnknownToken)

// operatorToken is the token in this node's file. Once the cluster has admitted it, it is honoured
// until the process or a rotation ends it, so that the nodes can change theirs one by one.
type operatorToken struct {
	node              *node
	hash              directory.SecretHash
	admitted, refused atomic.Bool
}

func (n *node) newOperatorToken(token string) *operatorToken {
	// Backups hold this hash, so it must be none from which a session's key is made.
	return &operatorToken{node: n, hash: directory.HashSecret("a node's token: " + token)}
}

// admit implements api.Config.AdmitOperator.
func (t *operatorToken) admit(offline bool) error {
	n := t.node
	switch {
	case t.admitted.Load() || !new(n.directory.Policy()).Follows(model.OperatorTokens):
		return nil
	case n.directory.TokenReplaced(t.hash):
		return t.refuse()
	case !offline || n.cluster.Ready():
		if err := t.present(); err != nil && !offline {
			return err
		}
	}
	if t.refused.Load() && !t.admitted.Load() {
		return errStaleToken
	}
	return nil
}

// present asks the cluster, and notes its answer.
func (t *operatorToken) present() error {
	n := t.node
	node, store := n.cluster.Identity()
	if err := n.cluster.Barrier(fsm.Directory); err != nil {
		return err
	}
	present := directory.PresentToken
	if n.service.HasIncomingToken() && new(n.directory.Policy()).Follows(model.RotatedTokens) {
		present = directory.PresentRotatedToken
	}
	answer, err := present.Call(n.cluster, fsm.Directory, &directory.NodeToken{Node: node, Store: store, Hash: t.hash})
	switch {
	case err != nil:
	case answer.Admitted:
		t.admitted.Store(true)
	default:
		_ = t.refuse()
	}
	return err
}

func (t *operatorToken) refuse() error {
	if t.refused.CompareAndSwap(false, true) {
		t.node.logger.Error("this node refuses the operator's token in its file, which was replaced or is not the other nodes'; "+
			"put the current one there, and restart", "file", t.node.settings.TokenFile)
	}
	return errStaleToken
}

// sharedWith implements api.Config.SharesToken.
func (t *operatorToken) sharedWith(node uint64) bool { return t.node.directory.TokenOf(node) == t.hash }

// presentOnce tells the cluster of the token even if nobody uses it here, since a change replaces the last one.
func (t *operatorToken) presentOnce() (done bool) {
	return t.admitted.Load() || new(t.node.directory.Policy()).Follows(model.OperatorTokens) && t.present() == nil
}

func (t *operatorToken) presentSoon(ctx context.Context) {
	for sleep.For(ctx, t.node.period()) {
		if t.node.cluster.Ready() && t.presentOnce() {
			return
		}
	}
}
