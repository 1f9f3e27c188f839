package api

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A rotation stores the operator's new token and the outgoing one as credentials that expire. Until then every
// node accepts both. Afterwards the outgoing one's record refuses it, even on a node that has it in its file.
// The records are removed only once all nodes have one token, so that none is needed any more.
const (
	incomingName = "new"
	// outgoingPrefix comes before a part of the hash, so that a second rotation keeps the first one's record.
	outgoingPrefix = "outgoing-"
	// formerOutgoingName is the record that releases up to feature level 4 wrote, which refuses nothing.
	formerOutgoingName = "old"
)

func outgoing(token directory.SecretHash) directory.Credential {
	return directory.Credential{Holder: directory.HolderOperator, Name: fmt.Sprintf("%s%x", outgoingPrefix, token[:8]), Hash: token}
}

// IsOperator reports whether the principal came with the operator's token.
func (p *Principal) IsOperator() bool { return p.Name == operatorName }

// Rotation asks for a new token for the operator.
type Rotation struct {
	Overlap string `json:"overlap,omitempty" placeholder:"24h" help:"How long every node accepts both tokens. The old one then ends."`
}

// RotationEnd says which token a rotation leaves.
type RotationEnd struct {
	Abandon bool `query:"abandon" help:"Keep the old token and end the new one, which no node may have."`
}

// The operations on the operator's token.
var (
	RotateOperatorToken = operation("operator_token.rotate", "POST /v1/operator-token/rotation", ScopeAdmin,
		"Make a new token for the operator, who alone may ask. For a time every node accepts it and the one in this request, which then ends.",
		func(c call, r *Rotation) (issued Issued, err error) {
			if !c.who.IsOperator() {
				return issued, fsm.Refuse(fsm.Conflict, "send this with the operator's token, which is the one that it replaces")
			}
			issued = Issued{Name: operatorName, Token: c.newToken(directory.HolderOperator)}
			issued.ExpiresAtMs, err = c.putExpiring("overlap", cmp.Or(r.Overlap, "24h"),
				directory.Credential{Holder: directory.HolderOperator, Name: incomingName, Hash: directory.HashSecret(issued.Token)},
				outgoing(c.who.token))
			return issued, err
		})
	EndRotation = operation("operator_token.end_rotation", "DELETE /v1/operator-token/rotation", ScopeAdmin,
		"End the old token now. This is refused, naming the nodes, until every node has restarted with the new one.",
		func(c call, r *RotationEnd) (Done, error) {
			if err := c.needRule(model.OperatorsTools); err != nil {
				return done(err)
			}
			if err := c.checkRotationEnds(r.Abandon); err != nil && !c.repeated() {
				return done(err)
			}
			return done(do(c, directory.EndRotation, &codec.Empty{}))
		})
)

// RotationEndsAtMs returns when the overlap of a rotation that has not been ended runs out or ran out, or zero.
func (s *Service) RotationEndsAtMs() int64 { return s.incomingToken().ExpiresAtMs }

// incomingToken passes over a lapsed rotation.
func (s *Service) incomingToken() directory.Credential {
	if incoming, lapsed := s.lastRotation(); !lapsed {
		return incoming
	}
	return directory.Credential{}
}

// adoptRotation makes a rotation that an earlier release began end its old token too. If the overlap has run out, that
// waits for the switch of levels, since the operator may need the token to upgrade the other nodes.
func (s *Service) adoptRotation() error {
	for _, old := range s.Directory.Credentials(directory.HolderOperator) {
		if leftMs := old.ExpiresAtMs - s.NowMs(); old.Name == formerOutgoingName && (leftMs > 0 || s.needRule(model.LapsedRotationsEnd) == nil) {
			act := newAct(directory.SystemActor, "operator_token.rotate", "/v1/operator-token/rotation", "The old token ends with the overlap.")
			return directory.PutExpiring.Do(s.Cluster, act, &directory.Expiring{Credentials: []directory.Credential{outgoing(old.Hash)}, LifetimeMs: leftMs})
		}
	}
	return nil
}

// lastRotation returns its new token. One whose overlap ran out under an earlier release has lapsed, and ends no token until it is adopted.
func (s *Service) lastRotation() (incoming directory.Credential, lapsed bool) {
	var endsOld bool
	for _, credential := range s.Directory.Credentials(directory.HolderOperator) {
		if credential.Name == incomingName {
			incoming = credential
		}
		endsOld = endsOld || strings.HasPrefix(credential.Name, outgoingPrefix)
	}
	return incoming, !endsOld && s.hasExpired(&incoming)
}

// HasIncomingToken reports whether this node has started with the token that a rotation made or, once the overlap
// has run out, with any that the rotation has not ended.
func (s *Service) HasIncomingToken() bool {
	incoming := s.incomingToken()
	return incoming.Hash == s.operator || s.hasExpired(&incoming) && !s.hasToken(outgoingPrefix)
}

// hasToken reports whether a rotation has a record of this node's token, under a name that begins so.
func (s *Service) hasToken(prefix string) bool {
	own, _ := s.Directory.Credential(s.operator)
	return own.Holder == directory.HolderOperator && strings.HasPrefix(own.Name, prefix)
}

// checkRotationEnds refuses unless every node has the token that is to stay.
func (s *Service) checkRotationEnds(abandon bool) error {
	s.catchUpNodes() // one that has just started presents its token then
	status, err := s.currentStatus()
	if err = s.catchUpAfter(err); err != nil {
		return err
	}
	same, others := s.nodesByToken(&status)
	last, lapsed := s.lastRotation()
	switch incoming := s.HasIncomingToken(); {
	case !abandon && lapsed && last.Hash != s.operator:
		return fsm.Refuse(fsm.Conflict, "the old token still works, because the rotation lapsed before %s had the new one. Rotate again, or abandon the rotation", same)
	case abandon && incoming:
		return fsm.Refuse(fsm.Conflict, "the new token is in use on %s, so finish the rotation", same)
	case abandon && s.CheckOwnToken(false) != nil:
		return fsm.Refuse(fsm.Conflict, "the old token has ended for good; restart %s with a new one", same)
	case !abandon && !incoming && s.RotationEndsAtMs() != 0:
		return fsm.Refuse(fsm.Conflict, "the old token still works, because %s must first restart with the new one in token_file. "+
			"To keep the old token, abandon the rotation", same)
	case others != "":
		return fsm.Refuse(fsm.Conflict, "another token still works, because %s must first restart with the one that node %d has in token_file", others, status.Self)
	}
	return nil
}

// nodesByToken names the nodes that last started with this node's token, and the others.
func (s *Service) nodesByToken(status *overview.Status) (same, others string) {
	names := map[bool][]string{}
	for _, node := range status.Nodes {
		shares := node.ID == status.Self || s.SharesToken == nil || s.SharesToken(uint64(node.ID))
		names[shares] = append(names[shares], fmt.Sprint("node ", node.ID))
	}
	return strings.Join(names[true], " and "), strings.Join(names[false], " and ")
}

// rotationRepairs names the nodes that a rotation is waiting for.
func (s *Service) rotationRepairs(status *overview.Status) []Repair {
	if _, lapsed := s.lastRotation(); lapsed && s.hasToken(formerOutgoingName) {
		return []Repair{{Problem: fmt.Sprintf("The operator's token was rotated under an earlier release, and this node still has the old one, which ends at feature level %d. "+
			"Rotate it again or, if it has not leaked, abandon the rotation (docs/operations.md).", model.LapsedRotationsEnd)}}
	}
	incoming := s.incomingToken()
	behind, others := s.nodesByToken(status)
	if s.HasIncomingToken() {
		behind = others
	}
	if incoming.ExpiresAtMs == 0 || behind == "" {
		return nil
	}
	return []Repair{{Problem: fmt.Sprintf("The operator's token is being rotated, with an overlap until %s. Restart %s with the new one in token_file (docs/operations.md).",
		formatMs(incoming.ExpiresAtMs), behind)}}
}

// CheckOwnToken fails if the token in this node's file is withdrawn, and so may be a stranger's too.
// With offline set it needs no quorum, and otherwise it follows a barrier on the directory.
func (s *Service) CheckOwnToken(offline bool) error {
	credential, rotated := s.Directory.Credential(s.operator)
	switch {
	case rotated && credential.Holder == directory.HolderOperator && !s.hasExpired(&credential):
		return nil
	case rotated && strings.HasPrefix(credential.Name, outgoingPrefix):
		return fmt.Errorf("this node must restart with the operator's new token in its token_file: %w", expiredError(credential.ExpiresAtMs))
	case s.AdmitOperator == nil:
		return nil
	}
	return s.AdmitOperator(offline)
}
