package console

import (
	"context"
	"crypto/hmac"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// failedForm is a form that was refused. Its page is shown again, with the cause and all that was typed.
type failedForm struct {
	action string
	values url.Values
	problem
}

type failedFormKey struct{}

func failedFormOf(r *http.Request) *failedForm {
	failed, _ := r.Context().Value(failedFormKey{}).(*failedForm)
	return failed
}

// isOwnForm reports whether the request is a form from one of its session's pages. That needs no quorum.
func (v *visit) isOwnForm() bool {
	if v.Path == importPath {
		return false // a file cannot be offered again, so a refused one is not read
	}
	v.r.Body = http.MaxBytesReader(v.w, v.r.Body, signInBytesMax) // if it is still unread, nobody is known to have sent it
	session, err := v.r.Cookie(cookieName)
	return v.r.Method == http.MethodPost && err == nil && hmac.Equal([]byte(v.r.PostFormValue("csrf")), []byte(v.seals.sign("form", session.Value)))
}

// failForm shows the form's page as it is now. If that is unknown, or the cluster cannot answer, the
// page of the problem offers to send the same form again, which takes effect once.
func (v *visit) failForm(cause error) {
	status, message := v.service.Explain(cause)
	v.Failed = &failedForm{v.r.URL.Path, v.r.PostForm, problem{status, message}}
	from, err := url.Parse(v.r.PostFormValue("page"))
	if err != nil || status >= http.StatusInternalServerError || !consolePath.MatchString(from.Path) {
		v.fail(cause)
		return
	}
	again := v.r.Clone(context.WithValue(v.r.Context(), failedFormKey{}, v.Failed))
	again.Method, again.URL = http.MethodGet, &url.URL{Path: from.Path, RawQuery: from.RawQuery}
	v.pages.ServeHTTP(v.w, again)
}

// AsksForChange reports whether the visit is a form's, or follows one that failed.
func (v *visit) AsksForChange() bool { return v.r.Method == http.MethodPost || v.Failed != nil }

// Page is the address of this page, for its forms to come back to.
func (v *visit) Page() string {
	query := v.r.URL.Query()
	query.Del(noticeParameter)
	query.Del(noticeSealParameter)
	return (&url.URL{Path: v.Path, RawQuery: query.Encode()}).RequestURI()
}

// ReasonAt returns the reason that was typed in the form for an address.
func (v *visit) ReasonAt(action string) string {
	if v.Failed == nil || v.Failed.action != action {
		return ""
	}
	return v.Typed("reason")
}

// Typed returns what a field of the failed form held.
func (v *visit) Typed(field string) string {
	if v.Failed == nil {
		return ""
	}
	return v.Failed.values.Get(field)
}

// Chose reports whether the failed form named a member.
func (v *visit) Chose(member model.MemberID) bool {
	return v.Failed != nil && slices.Contains(v.Failed.values["member"], fmt.Sprint(member))
}

// ReasonFor returns the reason that was typed for a decision on a member.
func (v *visit) ReasonFor(member model.MemberID) string {
	if !v.Chose(member) {
		return ""
	}
	return v.Typed("reason")
}

type formField struct{ Name, Value string }

// Action is where the form was sent.
func (f *failedForm) Action() string { return f.action }

// Fields returns all that the form held.
func (f *failedForm) Fields() (fields []formField) {
	for _, name := range slices.Sorted(maps.Keys(f.values)) {
		for _, value := range f.values[name] {
			fields = append(fields, formField{name, value})
		}
	}
	return fields
}
