package api

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Scope is a right. Each operation needs one.
type Scope string

// The scopes.
const (
	ScopeRead     Scope = "read"     // members, torrents, verdicts and credit
	ScopePeers    Scope = "peers"    // live peers, with their addresses
	ScopeManage   Scope = "manage"   // changing members, torrents and the site's settings
	ScopeFeed     Scope = "feed"     // the change feed
	ScopeMetrics  Scope = "metrics"  // Prometheus
	ScopeBackup   Scope = "backup"   // a copy of everything
	ScopeReview   Scope = "review"   // cases, evidence, witnesses, recorded inputs and cluster status
	ScopeModerate Scope = "moderate" // audits, dismissals, bans, pardons and the pause switch
	ScopeAdmin    Scope = "admin"    // policy, credentials, the audit log, witness hosts and nodes
	ScopeWitness  Scope = "witness"  // the witness routes; only a witness host has it

	// scopeAny is held by everyone but witness hosts, and scopePublic needs no token.
	scopeAny    Scope = "any"
	scopePublic Scope = ""
)

// tokenScopes are those that a site's token can be given.
var tokenScopes = []Scope{ScopeRead, ScopePeers, ScopeManage, ScopeFeed, ScopeMetrics, ScopeBackup, ScopeReview, ScopeModerate}

const roleAdmin, operatorName = "admin", "operator"

var roles = map[string][]Scope{
	"viewer":    {ScopeRead, ScopeReview},
	"moderator": {ScopeRead, ScopeReview, ScopePeers, ScopeModerate},
	roleAdmin:   append(slices.Clone(tokenScopes), ScopeAdmin),
}

// ErrUnknownToken means that a token is missing, wrong, expired or revoked.
var ErrUnknownToken = errors.New("the token is missing or wrong; send it as \"Authorization: Bearer TOKEN\"")

// ErrUnconfirmedToken means that a node cannot learn whether a token still holds.
var ErrUnconfirmedToken = fmt.Errorf("%w: without a majority, this node takes only the token in its token_file", fsm.ErrUnavailable)

// Principal is who makes a request.
type Principal struct {
	// Name is as the audit log shows it, such as "staff:ada".
	Name string
	// Role is empty for a site's token and a witness host.
	Role   string
	scopes []Scope
	host   model.HostID
	token  directory.SecretHash // only the operator's
	// unconfirmed says that only a copy of the directory which may be old knows the token.
	unconfirmed bool
}

// Can reports whether the principal has a scope.
func (p *Principal) Can(scope Scope) bool {
	return scope == scopePublic || (scope == scopeAny && p.host == 0) || slices.Contains(p.scopes, scope)
}

// Authenticate finds the holder of a token. It first brings this node's copy of
// the directory up to date, so a new token works and a revoked one fails on
// every node at once, and operations can then read that copy.
//
// With offline set, a known token is accepted also without a quorum. It may have been removed.
func (s *Service) Authenticate(token directory.SecretHash, offline bool) (*Principal, error) {
	who, err := s.findHolder(token, offline)
	if err == nil && token == s.operator {
		if err := s.CheckOwnToken(offline); err != nil {
			return nil, err
		}
	}
	return who, err
}

// AuthenticateForRepair is Authenticate for what this node can answer alone. An old copy of the directory still has
// removed tokens, so without a quorum only the node's own is accepted.
func (s *Service) AuthenticateForRepair(token directory.SecretHash) (*Principal, error) {
	who, err := s.Authenticate(token, token == s.operator)
	if errors.Is(err, fsm.ErrUnavailable) {
		return nil, ErrUnconfirmedToken
	}
	return who, err
}

// isScraper reports whether the local copy has a token that opens nothing but the metrics.
func (s *Service) isScraper(token directory.SecretHash) bool {
	who := s.holderOf(token)
	return who != nil && slices.Equal(who.scopes, []Scope{ScopeMetrics})
}

func (s *Service) findHolder(token directory.SecretHash, offline bool) (*Principal, error) {
	if offline && (token == s.operator || !s.Cluster.Ready()) {
		if who := s.holderOf(token); who != nil {
			who.unconfirmed = true
			return who, nil
		}
	}
	err := s.Cluster.Barrier(fsm.Directory)
	// The quorum may have been lost a moment ago, which is just when the status is needed.
	if who := s.holderOf(token); who != nil && (err == nil || offline) {
		who.unconfirmed = err != nil
		return who, nil
	}
	if credential, _ := s.Directory.Credential(token); err == nil && s.hasExpired(&credential) {
		return nil, expiredError(credential.ExpiresAtMs)
	}
	return nil, cmp.Or(err, ErrUnknownToken)
}

func (s *Service) holderOf(token directory.SecretHash) *Principal {
	credential, known := s.Directory.Credential(token)
	known = known && !s.hasExpired(&credential)
	if token == s.operator || known && credential.Holder == directory.HolderOperator {
		return &Principal{Name: operatorName, Role: roleAdmin, scopes: roles[roleAdmin], token: token}
	}
	if !known {
		return nil
	}
	who := &Principal{Name: string(credential.Holder) + ":" + credential.Name, Role: credential.Role, host: credential.Host}
	switch credential.Holder {
	case directory.HolderFrontEnd:
		return nil
	case directory.HolderOperator:
	case directory.HolderStaff:
		who.scopes = roles[credential.Role]
	case directory.HolderWitness:
		who.scopes = []Scope{ScopeWitness}
	case directory.HolderSite:
		for _, scope := range credential.Scopes {
			who.scopes = append(who.scopes, Scope(scope))
		}
	}
	return who
}

// SignOut ends every console session of a principal.
func (s *Service) SignOut(who *Principal) error {
	c := call{Service: s, who: who, act: newAct(who.Name, "console.sign_out", "/console/sign-out", "")}
	return do(c, directory.SignOut, new(directory.Account(who.Name)))
}
