package trace

import (
	"strconv"

	"github.com/lanternhold/lanternhold/internal/core/directory"
)

// A site's rules on member and torrent lines. A rule that a line leaves out stays as it is.

func (f *fields) memberRules() directory.MemberRules {
	return directory.MemberRules{MultiplierChange: f.multipliers(), CanLeech: f.flagOrNil("can_leech"), Disabled: f.flagOrNil("disabled")}
}

func (f *fields) torrentRules() directory.TorrentRules {
	if f.flag("deleted") {
		f.fail("deleted", "may only be false, which registers a deleted torrent again; leave the lines of deleted torrents out")
	}
	return directory.TorrentRules{
		MultiplierChange: f.multipliers(), Neutral: f.flagOrNil("neutral"),
		EndFreeleech: f.has("freeleech") && !f.flag("freeleech"), Revive: f.has("deleted"),
	}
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
}

func (o *object) torrentRules(r *directory.TorrentRules) {
	o.multipliers(r.MultiplierChange)
	o.flagIfGiven("neutral", r.Neutral)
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
