package console

import (
	"crypto/hmac"
	"crypto/rand"
	"net/http"
	"net/url"
	"regexp"
	"strings"
)

// A form ends in a redirect, so that a reload repeats nothing. The account of what it did
// travels in the URL, signed, so that a link cannot make the console say anything else. The signature covers a
// random cookie, which the next page empties, so going back does not bring the notice back.
const (
	noticeParameter, noticeSealParameter = "done", "seal"
	noticeBytesMax                       = 2000
	noticeCookie                         = "lanternhold_notice"
	noticeSeconds                        = 300
)

var consolePath = regexp.MustCompile(`^/console/[a-z0-9/-]*(\?[a-zA-Z0-9=&%+._-]*)?$`)

// consolePathOr returns path if it is one of the console's pages, and otherwise the first.
func consolePathOr(path string) string {
	if consolePath.MatchString(path) {
		return path
	}
	return home
}

// finish sends the browser on to the page that the form names, with a notice.
func (v *visit) finish(notice string, err error) error {
	if err != nil {
		return err
	}
	if v.sending != nil {
		v.sending.notice = strings.Clone(notice[:min(len(notice), noticeBytesMax+1)])
	}
	if len(notice) > noticeBytesMax {
		notice = strings.ToValidUTF8(notice[:noticeBytesMax], "") + "… The audit log has the rest."
	}
	page, _, _ := strings.Cut(consolePathOr(v.r.PostFormValue("next")), "?")
	showing := rand.Text()
	setNoticeCookie(v.w, showing)
	query := url.Values{noticeParameter: {notice}, noticeSealParameter: {v.seals.sign("notice", showing+" "+notice)}}
	http.Redirect(v.w, v.r, page+"?"+query.Encode(), http.StatusSeeOther)
	return nil
}

// takeNotice returns what the last form did, if a request's URL truly says so. Any other page ends that notice.
func (c *console) takeNotice(w http.ResponseWriter, r *http.Request) string {
	showing, err := r.Cookie(noticeCookie)
	if err != nil || showing.Value == "" {
		return ""
	}
	query := r.URL.Query()
	notice := query.Get(noticeParameter)
	if hmac.Equal([]byte(query.Get(noticeSealParameter)), []byte(c.seals.sign("notice", showing.Value+" "+notice))) {
		return notice
	}
	setNoticeCookie(w, "") // Chromium would show the page from its memory if the cookie were only removed
	return ""
}

func setNoticeCookie(w http.ResponseWriter, value string) {
	http.SetCookie(w, &http.Cookie{Name: noticeCookie, Value: value, Path: home, MaxAge: noticeSeconds, HttpOnly: true, SameSite: http.SameSiteLaxMode})
}
