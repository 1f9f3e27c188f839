package directory

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// NameBytesMax limits the name of an account, a token or a witness host.
	NameBytesMax = 100

	credentialsMax = 20_000
)

// SecretHash is all that is kept of a token. Tokens are long and random, so a
// slow password hash would add nothing.
type SecretHash [sha256.Size]byte

// HashSecret returns a token's hash.
func HashSecret(token string) SecretHash { return sha256.Sum256([]byte(token)) }

// Code implements codec.Value.
func (h *SecretHash) Code(c *codec.Coder) { codec.Fixed(c, h[:]) }

func (h SecretHash) compare(other SecretHash) int { return bytes.Compare(h[:], other[:]) }

// Holder is the kind of party that holds a credential.
type Holder string

// The kinds of holder.
const (
	HolderStaff   Holder = "staff"
	HolderSite    Holder = "site"
	HolderWitness Holder = "witness"
	// HolderOperator has the old and the new token while the operator's is rotated.
	HolderOperator Holder = "operator"
	// HolderFrontEnd is a front-end node, whose token opens no route of the API.
	HolderFrontEnd Holder = "frontend"
)

// FrontEndPinSeparator comes before the last part of a front-end node's token, by which that knows the cluster's nodes.
const FrontEndPinSeparator = "."

// Credential is a staff account, a site's token or a witness host's token.
// The directory keeps roles and scopes, and the API gives them their meaning.
type Credential struct {
	Hash        SecretHash   `json:"-"`
	Holder      Holder       `json:"-"`
	Name        string       `json:"name"`
	Role        string       `json:"role,omitempty"`
	Scopes      []string     `json:"scopes,omitempty"`
	Host        model.HostID `json:"-"`
	CreatedAtMs int64        `json:"created_at"`
	// ExpiresAtMs is zero for never. Code leaves it out; see expiring.go.
	ExpiresAtMs int64 `json:"expires_at,omitempty"`
}

// Code implements codec.Value.
func (r *Credential) Code(c *codec.Coder) {
	r.Hash.Code(c)
	codec.String(c, &r.Holder)
	codec.String(c, &r.Name)
	codec.String(c, &r.Role)
	codeStrings(c, &r.Scopes)
	codec.Uint(c, &r.Host)
	codec.Int(c, &r.CreatedAtMs)
}

// Credential looks a token's hash up in the local copy.
func (d *Directory) Credential(hash SecretHash) (Credential, bool) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	credential, known := d.credentials[hash]
	return credential, known
}

// Credentials lists the local copy's credentials of one kind, by name.
func (d *Directory) Credentials(holder Holder) []Credential {
	d.mu.RLock()
	defer d.mu.RUnlock()
	list := slices.DeleteFunc(slices.Collect(maps.Values(d.credentials)), func(c Credential) bool { return c.Holder != holder })
	slices.SortFunc(list, func(a, b Credential) int { return cmp.Or(cmp.Compare(a.Name, b.Name), a.Hash.compare(b.Hash)) })
	return list
}

// PutCredential adds a staff account or a site token. One of the same name is
// replaced, which ends its old token.
var PutCredential = action(9, func(d *Directory, at fsm.Stamp, r *Credential) error {
	if err := d.checkNewCredential(r.Name); err != nil {
		return err
	}
	d.dropCredential(r)
	r.CreatedAtMs = at.AtMs
	d.credentials[r.Hash] = *r
	return nil
})

// DeleteCredential removes the credential with the given Holder and Name.
var DeleteCredential = action(10, func(d *Directory, _ fsm.Stamp, r *Credential) error {
	if !d.dropCredential(r) {
		return fsm.Refuse(fsm.NotFound, "no %s credential is named %q", r.Holder, r.Name)
	}
	return nil
})

// Account names someone who can sign in to the console, as the audit log does.
type Account string

// Code implements codec.Value.
func (a *Account) Code(c *codec.Coder) { codec.String(c, a) }

// SignOut raises an account's count of sign-outs. A session carries the count that
// it began under, so this ends them all without any being stored.
var SignOut = action(18, func(d *Directory, _ fsm.Stamp, account *Account) error {
	d.signOuts[string(*account)]++
	return nil
})

// SignOuts returns the local copy's count for an account.
func (d *Directory) SignOuts(account Account) uint64 {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.signOuts[string(account)]
}

func (s *state) checkNewCredential(name string) error {
	if len(s.credentials) >= credentialsMax {
		return fsm.Refuse(fsm.Conflict, "there are already %d credentials; remove some first", credentialsMax)
	}
	return CheckText("name", name, 1, NameBytesMax)
}

func (s *state) dropCredential(like *Credential) bool {
	before := len(s.credentials)
	maps.DeleteFunc(s.credentials, func(_ SecretHash, c Credential) bool { return c.Holder == like.Holder && c.Name == like.Name })
	return len(s.credentials) < before
}

// HostFirstGiven returns the machine that was added with a token, whether or not that still works.
func (d *Directory) HostFirstGiven(token SecretHash) model.HostID {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for i := range d.hosts {
		if d.hosts[i].Host.FirstToken == token {
			return d.hosts[i].ID
		}
	}
	return d.credentials[token].Host
}
