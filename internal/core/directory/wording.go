package directory

import (
	"cmp"
	"errors"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// WordingBytesMax limits each text. Clients show it on one line.
const WordingBytesMax = 200

// Wording is the site's own texts for members' clients. An empty one leaves the tracker's.
type Wording struct {
	Banned        string `json:"banned" help:"The refusal of a member that staff have banned."`
	Disabled      string `json:"disabled" help:"The refusal of a member that the site has disabled."`
	AddressBanned string `json:"address_banned" help:"The refusal of a banned address."`
	CreditStopped string `json:"credit_stopped" help:"The warning in each reply to a member whose credit is stopped. Without it there is none."`
}

// Code implements codec.Value.
func (w *Wording) Code(c *codec.Coder) {
	for _, text := range [...]*string{&w.Banned, &w.Disabled, &w.AddressBanned, &w.CreditStopped} {
		codec.String(c, text)
	}
}

// WordingChange sets the texts that are not nil.
type WordingChange struct {
	Banned        *string `json:"banned" help:"The refusal of a member that staff have banned. An empty text brings the tracker's own back."`
	Disabled      *string `json:"disabled" help:"The refusal of a member that the site has disabled."`
	AddressBanned *string `json:"address_banned" help:"The refusal of a banned address."`
	CreditStopped *string `json:"credit_stopped" help:"The warning in each reply to a member whose credit is stopped. An empty text sends none."`
}

// Code implements codec.Value.
func (w *WordingChange) Code(c *codec.Coder) {
	for _, text := range [...]**string{&w.Banned, &w.Disabled, &w.AddressBanned, &w.CreditStopped} {
		codeChange(c, text, codec.String[string])
	}
}

// Check runs a check on each text that is given, and returns the first error.
func (w *WordingChange) Check(check func(field, text string) error) error {
	given := func(field string, text *string) error {
		if text == nil {
			return nil
		}
		return check(field, *text)
	}
	return cmp.Or(given("banned", w.Banned), given("disabled", w.Disabled), given("address_banned", w.AddressBanned), given("credit_stopped", w.CreditStopped))
}

// ChangeWording changes the texts. The caller checks what members' tools would make of them, since that changes between releases.
var ChangeWording = action(190, func(d *Directory, _ fsm.Stamp, r *WordingChange) error {
	if err := r.Check(func(field, text string) error { return CheckText(field, text, 0, WordingBytesMax) }); err != nil {
		return err
	}
	change(&d.wording.Banned, r.Banned)
	change(&d.wording.Disabled, r.Disabled)
	change(&d.wording.AddressBanned, r.AddressBanned)
	change(&d.wording.CreditStopped, r.CreditStopped)
	return nil
}).since(model.Level(model.SiteWording))

// Wording returns the local copy's.
func (d *Directory) Wording() Wording {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.wording
}

// Word returns what the client with a passkey is told of one of Authorize's errors.
func (d *Directory) Word(refusal error, passkey model.Passkey) string {
	var text string
	switch {
	case errors.Is(refusal, ErrBannedAddress):
		text = d.Wording().AddressBanned
	case errors.Is(refusal, ErrDisabled):
		wording := d.Wording()
		if member, _ := d.MemberByPasskey(passkey); member.Banned && wording.Banned != "" {
			return wording.Banned
		}
		text = wording.Disabled
	}
	return cmp.Or(text, refusal.Error())
}

// warningFor returns what a member's clients are told with each acknowledgement. It costs nothing unless the site has worded one.
func (s *state) warningFor(member model.MemberID) string {
	if s.wording.CreditStopped == "" || s.policy.Enforcement == model.EnforceObserve || !s.standings[member].CreditStopped {
		return ""
	}
	return s.wording.CreditStopped
}
