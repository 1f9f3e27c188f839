package console

import (
	"crypto/hmac"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"strings"
)

// A new secret must not travel in a URL, and a page that answers a form would show it again on each reload.
// So it crosses the redirect in a signed cookie, which the page that shows it empties.
const secretCookie = "lanternhold_secret"

// finishWithSecret sends the browser back to the form's page, which must call takeSecret.
func (v *visit) finishWithSecret(secret any, err error) error {
	if err != nil {
		return err
	}
	encoded, _ := json.Marshal(secret) // it has only text and numbers
	text := base64.RawURLEncoding.EncodeToString(encoded)
	v.setSecretCookie(text + "." + v.seals.sign("secret", v.CSRF+v.Path+text))
	http.Redirect(v.w, v.r, v.Path, http.StatusSeeOther)
	return nil
}

// takeSecret reports whether this page's form has just made one.
func (v *visit) takeSecret(secret any) bool {
	cookie, err := v.r.Cookie(secretCookie)
	if err != nil || cookie.Value == "" {
		return false
	}
	v.setSecretCookie("")
	setNoticeCookie(v.w, "secret") // the next page empties it, which keeps a browser from going back to its copy of this one
	text, signature, _ := strings.Cut(cookie.Value, ".")
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	return err == nil && hmac.Equal([]byte(signature), []byte(v.seals.sign("secret", v.CSRF+v.Path+text))) && json.Unmarshal(encoded, secret) == nil
}

func (v *visit) setSecretCookie(value string) {
	http.SetCookie(v.w, &http.Cookie{Name: secretCookie, Value: value, Path: v.Path, HttpOnly: true, SameSite: http.SameSiteStrictMode, Secure: v.isSecure()})
}
