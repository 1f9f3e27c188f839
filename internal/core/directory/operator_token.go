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
// another before. A token is replaced, for good, once two nodes that shared it have changed from it.
// So neither a slip in one node's file nor a change that is put off costs the cluster a token.

// firstRoundMs is how long after the first presentation the nodes may still disagree on the cluster's token.
// It is chosen: all nodes run when a cluster is founded or reaches level 3, and each presents within seconds.
const firstRoundMs = 60_000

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
	// first is set if it is the node's first, and came in the first round.
	first bool
}

func (p *presentedToken) Code(c *codec.Coder) {
	p.NodeToken.Code(c)
	p.Admission.Code(c)
	codec.Bool(c, &p.first)
}

type operatorTokens struct {
	byNode    map[uint64]presentedToken
	firstAtMs int64
	// leftBy names the one node that has changed from a token which others still hold.
	leftBy   map[SecretHash]uint64
	replaced map[SecretHash]bool
}

func (t *operatorTokens) Code(c *codec.Coder) {
	codec.Map(c, &t.byNode, codec.Uint[uint64], codeValue[presentedToken])
	codec.Int(c, &t.firstAtMs)
	codec.MapFunc(c, &t.leftBy, SecretHash.compare, codeValue[SecretHash], codec.Uint[uint64])
	codec.MapFunc(c, &t.replaced, SecretHash.compare, codeValue[SecretHash], codec.Bool)
}

// PresentToken asks whether a node may honour the operator's token that it has.
var PresentToken = fsm.Command(170, func(d *Directory, at fsm.Stamp, token *NodeToken) (Admission, error) {
	return d.operatorTokens.present(at.AtMs, *token), nil
}).Since(model.Level3)

// PresentRotatedToken is PresentToken for the token that a rotation has made, which a new data directory may bring in too.
var PresentRotatedToken = fsm.Command(231, func(d *Directory, _ fsm.Stamp, token *NodeToken) (Admission, error) {
	t := &d.operatorTokens
	if t.replaced[token.Hash] {
		return Admission{}, nil
	}
	last, known := t.byNode[token.Node]
	delete(t.byNode, token.Node)
	if known && last.Hash != token.Hash {
		t.leave(last.NodeToken)
	}
	put(&t.byNode, token.Node, presentedToken{NodeToken: *token, Admission: Admission{true}})
	return Admission{true}, nil
}).Since(model.Level5)

func (t *operatorTokens) present(atMs int64, token NodeToken) Admission {
	if t.replaced[token.Hash] {
		return Admission{}
	}
	if len(t.byNode) == 0 {
		t.firstAtMs = atMs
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
	first := !known && atMs < t.firstAtMs+firstRoundMs || last.first && last.NodeToken == token
	honoured := func(p presentedToken) bool { return p.Admitted && p.Hash == token.Hash }
	answer := Admission{changed || honoured(last) || t.count(honoured) > 0 || first && t.winsFirstRound(token.Hash)}
	put(&t.byNode, token.Node, presentedToken{token, answer, first})
	return answer
}

func (t *operatorTokens) leave(old NodeToken) {
	switch earlier, left := t.leftBy[old.Hash]; {
	case left && earlier != old.Node || len(t.byNode) == 0: // or this is the only node
		delete(t.leftBy, old.Hash)
		put(&t.replaced, old.Hash, true)
	case t.count(func(p presentedToken) bool { return p.Hash == old.Hash }) > 0:
		put(&t.leftBy, old.Hash, old.Node)
	}
}

// winsFirstRound reports whether, with one more node, most have a token. So a node that
// came to an old token below level 3 does not keep the others out by being the quickest.
func (t *operatorTokens) winsFirstRound(hash SecretHash) bool {
	return t.count(func(p presentedToken) bool { return p.first && p.Hash == hash }) >=
		t.count(func(p presentedToken) bool { return p.Admitted && p.Hash != hash })
}

func (t *operatorTokens) count(counts func(presentedToken) bool) (nodes int) {
	for _, token := range t.byNode {
		if counts(token) {
			nodes++
		}
	}
	return nodes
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

// TokenOf returns the token that a node last presented, unless that was replaced by then.
func (d *Directory) TokenOf(node uint64) SecretHash {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.operatorTokens.byNode[node].Hash
}
