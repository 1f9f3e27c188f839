package api

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/removal"
)

// The operations on the site's own texts for members' clients.
var (
	GetWording = operation("wording.get", "GET /v1/wording", ScopeRead, "The site's own texts for bans and for a stopped credit.",
		func(c call, _ *None) (directory.Wording, error) { return c.Directory.Wording(), nil }, in(noRoom))
	ChangeWording = operation("wording.change", "PATCH /v1/wording", ScopeManage,
		"Word the refusal of a ban, or have clients warned of a stopped credit. A text has up to 200 bytes, and no phrase that members' tools take for a removed torrent.",
		func(c call, r *directory.WordingChange) (directory.Wording, error) {
			if *r == (directory.WordingChange{}) {
				return directory.Wording{}, invalid("body", "give banned, disabled, address_banned or credit_stopped")
			}
			err := cmp.Or(r.Check(checkHarmless), c.needRule(model.SiteWording))
			if c.act.Routine = false; err == nil {
				err = do(c, directory.ChangeWording, r)
			}
			return c.Directory.Wording(), err
		})
)

func checkHarmless(field, text string) error {
	if phrase := removal.PhraseIn(text); phrase != "" {
		return invalid(field, "has %q in it, for which members' clean-up tools delete a torrent and its files; use other words", phrase)
	}
	return nil
}
