package api_test

import (
	"fmt"
	"testing"
)

func TestInputThatCouldBeMisreadChangesNothing(t *testing.T) {
	s := start(t)
	tokens := func(field string) string {
		return fmt.Sprintf(`{"tokens":[{"member":1,"info_hash":"%s",%s}]}`, hash, field)
	}
	s.want("POST /v1/freeleech-tokens", tokens(`"expires":1900000000000`), 400, `tokens: unknown field \"expires\"`)
	s.want("POST /v1/freeleech-tokens", tokens(`"removed":true`), 400, "removed")
	s.want("POST /v1/freeleech-tokens", tokens(`"Member":2`), 400, "Member: is given twice")
	s.want("GET /v1/freeleech-tokens", "", 200, `"tokens":[]`)
	s.want("PATCH /v1/members/1", `{"disabled":false,"disabled":true}`, 400, "disabled: is given twice")
	s.want("GET /v1/members/1", "", 200, `"disabled":false`)
	s.want("GET /v1/members?after=0&after=1", "", 400, "after: is given twice")
	s.want("POST /v1/freeleech-tokens", tokens(`"expires_at":1900000000000`), 200, `"skipped":0`)
}
