package main

import (
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
)

func TestAnErasureNamesTheMemberAndNeedsAYes(t *testing.T) {
	site := apitest.Start(t)
	runAgainst(t, site, "member set 7 --name ada --passkey "+strings.Repeat("k", 32))
	for answer, goesOn := range map[string]bool{"y\n": true, "YES\r\n": true, "\n": false, "": false, "no\n": false} {
		var question strings.Builder
		err := (&erasure{MemberRef: api.MemberRef{ID: 7}}).ask(t.Context(), site.Client, strings.NewReader(answer), &question)
		if (err == nil) != goesOn || !strings.Contains(question.String(), `member 7, "ada"`) {
			t.Errorf("%q after %q gave %v", answer, question.String(), err)
		}
	}
}
