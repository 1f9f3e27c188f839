package held

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// PagePrefix begins the path of all that a member's browser asks for, so a proxy need pass nothing else.
	PagePrefix = "/held/"
	// LinkLifetimeMs is how long a link lasts unless the site says otherwise.
	LinkLifetimeMs = 3_600_000
	// LinkLifetimeMsMax is the most that the site may ask for.
	LinkLifetimeMsMax = 7 * model.DayMs

	signedBytes, signatureBytes = 16, 20
)

// ErrBadLink does not say which fault a link has.
var ErrBadLink = fsm.Refuse(fsm.NotFound, "This link has expired, or is not complete. Get a new one from the site.")

// Link opens one member's statement.
type Link struct {
	Path        string `json:"path" help:"Put the address at which members reach the API port's /held/ before this."`
	ExpiresAtMs int64  `json:"expires_at"`
}

// Signer makes and opens links. No node stores one, so any node honours it until the operator's token is rotated.
type Signer [sha256.Size]byte

// NewSigner derives the key from the operator's token.
func NewSigner(operatorToken string) Signer {
	return sha256.Sum256([]byte("lanternhold statements\x00" + operatorToken))
}

func (s Signer) ticket(member model.MemberID, expiresAtMs int64) string {
	signed := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(member)), uint64(expiresAtMs))
	mac := hmac.New(sha256.New, s[:])
	mac.Write(signed)
	return base64.RawURLEncoding.EncodeToString(mac.Sum(signed)[:signedBytes+signatureBytes])
}

// Sign returns a link.
func (s Signer) Sign(member model.MemberID, expiresAtMs int64) Link {
	return Link{PagePrefix + s.ticket(member, expiresAtMs), expiresAtMs}
}

// Open returns the member of the ticket that follows PagePrefix in a link.
func (s Signer) Open(ticket string, nowMs int64) (model.MemberID, error) {
	raw, err := base64.RawURLEncoding.DecodeString(ticket)
	if err != nil || len(raw) != signedBytes+signatureBytes {
		return 0, ErrBadLink
	}
	member, expiresAtMs := model.MemberID(binary.BigEndian.Uint64(raw)), int64(binary.BigEndian.Uint64(raw[8:]))
	if !hmac.Equal([]byte(ticket), []byte(s.ticket(member, expiresAtMs))) || nowMs >= expiresAtMs {
		return 0, ErrBadLink
	}
	return member, nil
}
