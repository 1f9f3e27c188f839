package trace

import (
	"strconv"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A site's rules on member and torrent lines. A rule that a line leaves out stays as it is.

func (f *fields) memberRules() directory.MemberRules {
	rules := directory.MemberRules{MultiplierChange: f.multipliers(), CanLeech: f.flagOrNil("can_leech"), Disabled: f.flagOrNil("disabled")}
	rules.HideAddress = f.flagOrNil("hide_address")
	if f.has("download_slots") {
		rules.DownloadSlots = new(int32(f.integer("download_slots", directory.Unlimited, directory.DownloadSlotsMax)))
	}
	return rules
}

func (f *fields) torrentRules() directory.TorrentRules {
	if f.flag("deleted") {
		f.fail("deleted", "may only be false, which registers a deleted torrent again; leave the lines of deleted torrents out")
	}
	return directory.TorrentRules{
		MultiplierChange: f.multipliers(), Neutral: f.flagOrNil("neutral"), Status: f.statusOrNil(),
		EndFreeleech: f.has("freeleech") && !f.flag("freeleech"), Revive: f.has("deleted"), Owner: f.ownerOrNil(),
	}
}

func (f *fields) ownerOrNil() *model.MemberID {
	if !f.has("owner") {
		return nil
	}
	return new(model.MemberID(f.amount("owner")))
}

func (f *fields) statusOrNil() *directory.Status {
	if !f.has("status") {
		return nil
	}
	status := new(directory.Status)
	f.parsed("status", status.UnmarshalText)
	return status
}

func (f *fields) multipliers() directory.MultiplierChange {
	return directory.MultiplierChange{UpPercent: f.percentOrNil("up_percent"), DownPercent: f.percentOrNil("down_percent")}
}

func (f *fields) percentOrNil(name string) *uint16 {
	if !f.has(name) {
		return nil
	}
	return new(uint16(f.integer(name, 0, directory.PercentMax)))
}

func (f *fields) flagOrNil(name string) *bool {
	if !f.has(name) {
		return nil
	}
	return new(f.flag(name))
}

func (o *object) memberRules(r *directory.MemberRules) {
	o.multipliers(r.MultiplierChange)
	o.flagIfGiven("can_leech", r.CanLeech)
	o.flagIfGiven("disabled", r.Disabled)
	o.flagIfGiven("hide_address", r.HideAddress)
	if r.DownloadSlots != nil {
		o.integer("download_slots", int64(*r.DownloadSlots))
	}
}

func (o *object) torrentRules(r *directory.TorrentRules) {
	o.multipliers(r.MultiplierChange)
	o.flagIfGiven("neutral", r.Neutral)
	if r.Status != nil {
		o.text("status", *r.Status)
	}
	if r.Owner != nil {
		o.integer("owner", int64(*r.Owner))
	}
	if r.EndFreeleech {
		o.flagIfGiven("freeleech", new(false))
	}
	if r.Revive {
		o.flagIfGiven("deleted", new(false))
	}
}

func (o *object) multipliers(m directory.MultiplierChange) {
	if m.UpPercent != nil {
		o.integer("up_percent", int64(*m.UpPercent))
	}
	if m.DownPercent != nil {
		o.integer("down_percent", int64(*m.DownPercent))
	}
}

func (o *object) flagIfGiven(name string, on *bool) {
	if on != nil {
		o.name(name)
		*o = strconv.AppendBool(*o, *on)
	}
}
