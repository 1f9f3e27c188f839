package console

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apiport"
	"github.com/lanternhold/lanternhold/internal/core/directory"
)

const (
	signInPath      = "/console/sign-in"
	cookieName      = "lanternhold_session"
	sessionLifetime = 12 * time.Hour
	ticketLifetime  = time.Hour
	linkExpired     = "This link has expired. Sign in with a token."
	operatorOnly    = "This node has no majority, so it cannot check a staff account. Try another node, or sign in with the operator's token."
)

// sealer signs sessions with a key that every node derives from the operator's
// token. No node stores a session, so any node honours it, also without a quorum.
// It names its credential by hash, and so ends when that is replaced or removed,
// as it does when its account signs out.
type sealer struct{ key [sha256.Size]byte }

func newSealer(operatorToken string) sealer {
	return sealer{sha256.Sum256([]byte("lanternhold console\x00" + operatorToken))}
}

func (s sealer) sign(purpose, text string) string {
	mac := hmac.New(sha256.New, s.key[:])
	mac.Write([]byte(purpose + "\x00" + text))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// pass is what a session or a sign-in link says.
type pass struct {
	Token     directory.SecretHash
	UntilUnix int64
	// SignOuts is how often the account had signed out when the session began.
	SignOuts uint64
}

func (s sealer) seal(purpose string, p pass) string {
	raw, _ := binary.Append(nil, binary.BigEndian, p) // its size is fixed
	text := base64.RawURLEncoding.EncodeToString(raw)
	return text + "." + s.sign(purpose, text)
}

func (s sealer) open(purpose, sealed string, now time.Time) (p pass, ok bool) {
	text, signature, _ := strings.Cut(sealed, ".")
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || !hmac.Equal([]byte(signature), []byte(s.sign(purpose, text))) {
		return p, false
	}
	_, err = binary.Decode(raw, binary.BigEndian, &p)
	return p, err == nil && now.Unix() < p.UntilUnix
}

// SignInURL returns a link that, for the next hour, signs a browser in as the operator
// of a new cluster. It ends once the operator signs out.
func SignInURL(apiURL, operatorToken string) string {
	ticket := newSealer(operatorToken).seal("ticket", pass{Token: directory.HashSecret(operatorToken), UntilUnix: time.Now().Add(ticketLifetime).Unix()})
	return strings.TrimRight(apiURL, "/") + signInPath + "?ticket=" + ticket
}

// outageRule says whom a page serves while its node has no quorum.
type outageRule int

const (
	servesNobody outageRule = iota
	servesOperator
	servesAnySession
)

func (c *console) authenticate(token directory.SecretHash, rule outageRule) (*api.Principal, error) {
	if rule == servesOperator {
		return c.service.AuthenticateForRepair(token)
	}
	return c.service.Authenticate(token, rule == servesAnySession)
}

// resume finds who the visit's cookie belongs to.
func (v *visit) resume(rule outageRule) error {
	cookie, err := v.r.Cookie(cookieName)
	if err != nil {
		return api.ErrUnknownToken
	}
	session, ok := v.seals.open("session", cookie.Value, v.now())
	if !ok {
		return api.ErrUnknownToken
	}
	if v.Who, err = v.authenticate(session.Token, rule); err != nil {
		return err
	}
	// Whoever has a withdrawn operator's token can make this node's seals.
	if err := v.service.CheckOwnToken(rule != servesNobody); err != nil {
		v.Who = nil
		return err
	}
	if session.SignOuts < v.signOuts(v.Who) {
		return api.ErrUnknownToken
	}
	v.CSRF = v.seals.sign("form", cookie.Value)
	if v.Path == importPath {
		return v.admitUpload()
	}
	return nil
}

func (c *console) now() time.Time { return time.UnixMilli(c.service.NowMs()) }

func (c *console) signOuts(who *api.Principal) uint64 {
	return c.service.Directory.SignOuts(directory.Account(who.Name))
}

// signInFor returns the sign-in page that leads back to the page that r asked for.
func signInFor(r *http.Request) string {
	if wanted := r.URL.RequestURI(); r.Method == http.MethodGet && consolePathOr(wanted) != home {
		return signInPath + "?next=" + url.QueryEscape(wanted)
	}
	return signInPath
}

func (c *console) signInPage(w http.ResponseWriter, r *http.Request) {
	v := &visit{console: c, w: w, r: r, Next: r.FormValue("next")}
	ticket := r.URL.Query().Get("ticket")
	if link, ok := c.seals.open("ticket", ticket, time.Now()); ok {
		v.admit(link.Token, &link)
	} else if ticket != "" {
		v.askForToken(http.StatusUnauthorized, linkExpired)
	} else {
		v.askForToken(http.StatusOK, "")
	}
}

func (c *console) signIn(w http.ResponseWriter, r *http.Request) {
	v := &visit{console: c, w: w, r: r, Next: r.FormValue("next")}
	v.admit(directory.HashSecret(strings.TrimSpace(r.PostFormValue("token"))), nil)
}

func (v *visit) askForToken(status int, message string) {
	if err := v.render(status, "sign_in", message); err != nil {
		v.fail(err)
	}
}

// admit begins a session for a token, which was typed in or came in a link.
func (v *visit) admit(token directory.SecretHash, link *pass) {
	// With a quorum, a sign-out just made on another node must be known here first.
	rule := servesNobody
	if !v.service.Cluster.Ready() {
		rule = servesOperator
	}
	who, err := v.authenticate(token, rule)
	switch {
	case errors.Is(err, api.ErrUnconfirmedToken):
		v.askForToken(http.StatusServiceUnavailable, operatorOnly)
	case err == nil && errors.Is(v.service.CheckOwnToken(true), api.ErrUnknownToken):
		v.askForToken(http.StatusServiceUnavailable, "This node takes no sign-ins until it has restarted with the operator's current token.")
	case err == nil && link != nil && link.SignOuts < v.signOuts(who):
		v.askForToken(http.StatusUnauthorized, linkExpired)
	case err == nil && who.Role != "":
		v.service.Logger.Info("signed in to the console", "actor", who.Name)
		session := pass{Token: token, UntilUnix: v.now().Add(sessionLifetime).Unix(), SignOuts: v.signOuts(who)}
		v.setCookie(v.seals.seal("session", session), int(sessionLifetime.Seconds()))
		first := consolePathOr(v.Next)
		if !v.service.Cluster.Ready() {
			first = "/console/cluster"
		}
		http.Redirect(v.w, v.r, first, http.StatusSeeOther)
	case err == nil || errors.Is(err, api.ErrUnknownToken):
		v.askForToken(http.StatusUnauthorized, "That is not the token of a staff account.")
	default:
		v.askForToken(v.service.Explain(err))
	}
}

func (v *visit) signOut() error {
	v.setCookie("", -1)
	v.w.Header().Set("Clear-Site-Data", `"cache"`)
	if v.service.SignOut(v.Who) != nil {
		v.Who = nil
		v.askForToken(http.StatusServiceUnavailable,
			"This browser is signed out, but the cluster could not end your other sessions. Sign in and out again once it serves.")
		return nil
	}
	http.Redirect(v.w, v.r, signInPath, http.StatusSeeOther)
	return nil
}

func (v *visit) setCookie(value string, seconds int) {
	http.SetCookie(v.w, &http.Cookie{
		Name: cookieName, Value: value, Path: home, MaxAge: seconds, HttpOnly: true, SameSite: http.SameSiteLaxMode,
		Secure: v.isSecure(),
	})
}

// isSecure believes headers that anyone may send, since all that they can do is tighten a cookie.
func (v *visit) isSecure() bool {
	return apiport.UsesTLS(v.r) || v.r.Header.Get("X-Forwarded-Proto") == "https" || strings.HasPrefix(v.r.Header.Get("Origin"), "https://")
}
