package directory

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Each node reads the operator's token from a file, and old copies of that file live on in the
// kit. So a node presents its token to the cluster before it honours it.
//
// A node brings a new token in only by changing its own: on the same data directory, it presented
// another before. A token is replaced, for good, once two nodes or its only holder have changed
// from it. So a slip in one node's file does not cost the cluster its token.

// NodeToken is the operator's token as one node has it.
type NodeToken struct {
	Node uint64
	// Store tells the node's data directory from its earlier ones.
	Store uint64
	Hash  SecretHash
}

// Code implements codec.Value.
func (t *NodeToken) Code(c *codec.Coder) {
	codec.Uint(c, &t.Node)
	codec.Uint(c, &t.Store)
	t.Hash.Code(c)
}

// Admission is the answer to a NodeToken.
type Admission struct{ Admitted bool }

// Code implements codec.Value.
func (a *Admission) Code(c *codec.Coder) { codec.Bool(c, &a.Admitted) }

type presentedToken struct {
	NodeToken
	Admission
}

func (p *presentedToken) Code(c *codec.Coder) {
	p.NodeToken.Code(c)
	p.Admission.Code(c)
}

type operatorTokens struct {
	byNode map[uint64]presentedToken
	// leftBy names the one node that has changed from a token which others still hold.
	leftBy   map[SecretHash]uint64
	replaced map[SecretHash]bool
}

func (t *operatorTokens) Code(c *codec.Coder) {
	codec.Map(c, &t.byNode, codec.Uint[uint64], codeValue[presentedToken])
	codec.MapFunc(c, &t.leftBy, SecretHash.compare, codeValue[SecretHash], codec.Uint[uint64])
	codec.MapFunc(c, &t.replaced, SecretHash.compare, codeValue[SecretHash], codec.Bool)
}

// PresentToken asks whether a node may honour the operator's token that it has.
var PresentToken = fsm.Command(170, func(d *Directory, _ fsm.Stamp, token *NodeToken) (Admission, error) {
	return d.operatorTokens.present(*token), nil
}).Since(model.Level3)

func (t *operatorTokens) present(token NodeToken) Admission {
	if t.replaced[token.Hash] {
		return Admission{}
	}
	last, known := t.byNode[token.Node]
	delete(t.byNode, token.Node)
	changed := known && last.Store == token.Store && last.Hash != token.Hash
	if changed {
		t.leave(last.NodeToken)
	}
	if t.leftBy[token.Hash] == token.Node {
		delete(t.leftBy, token.Hash)
	}
	answer := Admission{changed || last.Admitted && last.Hash == token.Hash || t.prevails(token.Hash)}
	put(&t.byNode, token.Node, presentedToken{token, answer})
	return answer
}

func (t *operatorTokens) leave(old NodeToken) {
	if first, left := t.leftBy[old.Hash]; t.holders()[old.Hash] > 0 && (!left || first == old.Node) {
		put(&t.leftBy, old.Hash, old.Node)
		return
	}
	delete(t.leftBy, old.Hash)
	put(&t.replaced, old.Hash, true)
}

// prevails reports whether a newcomer's token is one that another node honours or, with the
// newcomer, the one that most nodes have. That also keeps out a token from before feature level 3.
func (t *operatorTokens) prevails(hash SecretHash) bool {
	for _, other := range t.byNode {
		if other.Hash == hash && other.Admitted {
			return true
		}
	}
	holders := t.holders()
	for _, count := range holders {
		if count > holders[hash] {
			return false
		}
	}
	return true
}

// holders counts the nodes that have each token which is not replaced.
func (t *operatorTokens) holders() map[SecretHash]int {
	counts := map[SecretHash]int{}
	for _, token := range t.byNode {
		if !t.replaced[token.Hash] {
			counts[token.Hash]++
		}
	}
	return counts
}

// put sets a key of a map that may be nil.
func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

// TokenReplaced reports whether this copy knows an operator's token to be replaced.
func (d *Directory) TokenReplaced(hash SecretHash) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.operatorTokens.replaced[hash]
}

// ForgetNodes drops which node has which operator's token, outside the log. It is for the state
// from which every founder of a restored cluster starts, and never for a running replica.
func (d *Directory) ForgetNodes() { d.operatorTokens.byNode, d.operatorTokens.leftBy = nil, nil }
