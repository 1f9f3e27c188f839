package api

import (
	"regexp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
)

// NameRef names a staff account or a site's token.
type NameRef struct {
	Name string `path:"name" arg:"" help:"Letters, digits and . _ @ -"`
}

var namePattern = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN._@-]*$`)

var errBadName = invalid("name", "must start with a letter or digit, and hold only those and . _ @ -")

// Issued is a new token, which is shown only once.
type Issued struct {
	Name        string `json:"name"`
	Token       string `json:"token"`
	ExpiresAtMs int64  `json:"expires_at,omitempty" help:"For the operator's token, when the overlap ends."`
}

// CredentialList is staff accounts or site tokens, without their secrets.
type CredentialList struct {
	Credentials []directory.Credential `json:"credentials"`
}

// StaffAccount is an account to create.
type StaffAccount struct {
	NameRef
	Role string `json:"role" required:"" help:"viewer, moderator or admin."`
	Expiry
}

// SiteToken is a token to create.
type SiteToken struct {
	NameRef
	Scopes []string `json:"scopes" required:"" help:"Any of read, peers, manage, feed, metrics, backup, review and moderate."`
	Expiry
}

// The operations on staff accounts and site tokens.
var (
	ListStaff = operation("staff.list", "GET /v1/staff", ScopeAdmin, "Staff accounts.", listCredentials(directory.HolderStaff))
	PutStaff  = operation("staff.put", "PUT /v1/staff/{name}", ScopeAdmin, "Create a staff account, or give it a new token and role.",
		func(c call, r *StaffAccount) (Issued, error) {
			if roles[r.Role] == nil {
				return Issued{}, invalid("role", "must be viewer, moderator or admin")
			}
			return c.issue(&directory.Credential{Holder: directory.HolderStaff, Name: r.Name, Role: r.Role}, r.Expiry)
		})
	DeleteStaff = operation("staff.delete", "DELETE /v1/staff/{name}", ScopeAdmin, "Remove a staff account and end its sessions.",
		deleteCredential(directory.HolderStaff))

	ListTokens = operation("tokens.list", "GET /v1/tokens", ScopeAdmin, "Site tokens.", listCredentials(directory.HolderSite))
	PutToken   = operation("tokens.put", "PUT /v1/tokens/{name}", ScopeAdmin, "Create a scoped token, in place of any with that name.",
		func(c call, r *SiteToken) (Issued, error) {
			unknown := func(scope string) bool { return !slices.Contains(tokenScopes, Scope(scope)) }
			if len(r.Scopes) == 0 || slices.ContainsFunc(r.Scopes, unknown) {
				return Issued{}, invalid("scopes", "must be one or more of %s", tokenScopes)
			}
			scopes := slices.Compact(slices.Sorted(slices.Values(r.Scopes)))
			return c.issue(&directory.Credential{Holder: directory.HolderSite, Name: r.Name, Scopes: scopes}, r.Expiry)
		})
	DeleteToken = operation("tokens.delete", "DELETE /v1/tokens/{name}", ScopeAdmin, "End a site token.", deleteCredential(directory.HolderSite))
)

func listCredentials(holder directory.Holder) func(call, *None) (CredentialList, error) {
	return func(c call, _ *None) (CredentialList, error) {
		return CredentialList{c.Directory.Credentials(holder)}, nil
	}
}

func deleteCredential(holder directory.Holder) func(call, *NameRef) (Done, error) {
	return func(c call, r *NameRef) (Done, error) {
		return done(do(c, directory.DeleteCredential, &directory.Credential{Holder: holder, Name: r.Name}))
	}
}

func (c call) issue(credential *directory.Credential, expiry Expiry) (Issued, error) {
	if !namePattern.MatchString(credential.Name) {
		return Issued{}, errBadName
	}
	token := c.newToken(credential.Holder)
	credential.Hash = directory.HashSecret(token)
	if expiry.ExpiresIn == "" {
		return Issued{Name: credential.Name, Token: token}, do(c, directory.PutCredential, credential)
	}
	expiresAtMs, err := c.putExpiring("expires_in", expiry.ExpiresIn, *credential)
	return Issued{credential.Name, token, expiresAtMs}, err
}
