package api

import (
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const lifetimeMsMax = 100 * 365 * model.DayMs

// Expiry is how long a new token works.
type Expiry struct {
	ExpiresIn string `json:"expires_in,omitempty" placeholder:"DURATION" help:"How long the token works, such as 90d or 12h. Without it the token does not expire."`
}

// parseLifetime reads a time from a second to 100 years.
func parseLifetime(text string) (ms int64, ok bool) {
	unit := int64(1)
	if days, inDays := strings.CutSuffix(text, "d"); inDays && strings.Trim(days, "0123456789.") == "" {
		text, unit = days+"h", 24
	}
	duration, err := time.ParseDuration(text)
	ms = duration.Milliseconds() * unit
	return ms, err == nil && ms >= 1000 && ms <= lifetimeMsMax
}

// putExpiring stores credentials for the time that a request's field gives, and returns when the first expires.
func (c call) putExpiring(field, lifetime string, credentials ...directory.Credential) (expiresAtMs int64, _ error) {
	lifetimeMs, ok := parseLifetime(lifetime)
	if !ok {
		return 0, invalid(field, "must be a time such as 90d, 12h or 30m, from a second to 100 years")
	}
	err := c.needRule(model.OperatorsTools)
	if err == nil {
		err = do(c, directory.PutExpiring, &directory.Expiring{Credentials: credentials, LifetimeMs: lifetimeMs})
	}
	stored, _ := c.Directory.Credential(credentials[0].Hash) // it may have been replaced already
	return stored.ExpiresAtMs, err
}

func (s *Service) hasExpired(credential *directory.Credential) bool {
	return credential.ExpiresAtMs != 0 && s.NowMs() >= credential.ExpiresAtMs
}

// expiredError is the ErrUnknownToken of a token that expired at that time.
type expiredError int64

func (e expiredError) Error() string { return "the token expired at " + formatMs(int64(e)) }
func (expiredError) Unwrap() error   { return ErrUnknownToken }

func formatMs(atMs int64) string { return time.UnixMilli(atMs).UTC().Format(time.RFC3339Nano) }
