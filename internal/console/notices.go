package console

import (
	"crypto/hmac"
	"net/http"
	"net/url"
	"regexp"
	"strings"
)

// A form ends in a redirect, so that a reload repeats nothing. The account of what it did
// travels in the URL, signed, so that a link cannot make the console say anything else.
const (
	noticeParameter, noticeSealParameter = "done", "seal"
	noticeBytesMax                       = 2000
)

var consolePath = regexp.MustCompile(`^/console/[a-z0-9/]*(\?[a-zA-Z0-9=&%+._-]*)?$`)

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
	if len(notice) > noticeBytesMax {
		notice = strings.ToValidUTF8(notice[:noticeBytesMax], "") + "… The audit log has the rest."
	}
	page, _, _ := strings.Cut(consolePathOr(v.r.PostFormValue("next")), "?")
	query := url.Values{noticeParameter: {notice}, noticeSealParameter: {v.seals.sign("notice", notice)}}
	http.Redirect(v.w, v.r, page+"?"+query.Encode(), http.StatusSeeOther)
	return nil
}

// noticeOf returns what the last form did, if a request's URL truly says so.
func (c *console) noticeOf(r *http.Request) string {
	query := r.URL.Query()
	if notice := query.Get(noticeParameter); hmac.Equal([]byte(query.Get(noticeSealParameter)), []byte(c.seals.sign("notice", notice))) {
		return notice
	}
	return ""
}
