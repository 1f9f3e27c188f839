package identity

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

const (
	// agentsMax bounds a shard's different user agents. Past it a new one is left blank.
	agentsMax = 8192
	// From feature level 3 one member may have brought in agentsPerMember of those that are in use, so that
	// it cannot blank the others'. It is chosen, far above the clients that anyone runs within a horizon.
	agentsPerMember = 64
	// agentProbes is how many entries a new user agent tries to take over in a full table.
	agentProbes = 8
)

// agentTable holds each user agent once. An entry can be taken over once it has been
// unused for longer than a record lives, so records need no reference counts.
type agentTable struct {
	entries []agentEntry
	hand    uint32 // where the search for an unused entry goes on
	byText  map[model.UserAgent]swarms.AgentID
}

type agentEntry struct {
	text     model.UserAgent
	usedAtMs int64
	// firstUser is the member that brought it in, from feature level 3.
	firstUser model.MemberID
	shown     string // text, which tombstones then share
}

func (e *agentEntry) Code(c *codec.Coder) {
	e.text.Code(c)
	codec.Int(c, &e.usedAtMs)
	if c.AtLevel(3) {
		e.firstUser.Code(c)
	}
}

func (t *agentTable) Code(c *codec.Coder) {
	codec.Slice(c, &t.entries)
	codec.Uint(c, &t.hand)
	if c.Decoding() {
		t.byText = make(map[model.UserAgent]swarms.AgentID, len(t.entries))
		for i := range t.entries {
			t.byText[t.entries[i].text], t.entries[i].shown = swarms.AgentID(i+1), t.entries[i].text.String()
		}
	}
}

// Intern returns the id of a user agent, which may take an entry last used before horizonMs.
// The caller must then use it. A new one is charged to member, unless that is zero.
func (t *agentTable) Intern(text *model.UserAgent, member model.MemberID, horizonMs int64) swarms.AgentID {
	if text.Empty() {
		return 0
	}
	if id, known := t.byText[*text]; known {
		return id
	}
	if member != 0 && t.broughtInBy(member, horizonMs) >= agentsPerMember {
		return 0
	}
	id := t.vacancy(horizonMs)
	if id != 0 {
		if t.byText == nil {
			t.byText = map[model.UserAgent]swarms.AgentID{}
		}
		t.entries[id-1].text, t.entries[id-1].shown, t.byText[*text] = *text, text.String(), id
		t.entries[id-1].firstUser = member
	}
	return id
}

func (t *agentTable) broughtInBy(member model.MemberID, horizonMs int64) (count int) {
	for i := range t.entries {
		if entry := &t.entries[i]; entry.firstUser == member && entry.usedAtMs >= horizonMs {
			count++
		}
	}
	return count
}

func (t *agentTable) vacancy(horizonMs int64) swarms.AgentID {
	if len(t.entries) < agentsMax {
		t.entries = append(t.entries, agentEntry{})
		return swarms.AgentID(len(t.entries))
	}
	for range agentProbes {
		t.hand = (t.hand + 1) % agentsMax
		if entry := &t.entries[t.hand]; entry.usedAtMs < horizonMs {
			delete(t.byText, entry.text)
			return swarms.AgentID(t.hand + 1)
		}
	}
	return 0
}

func (t *agentTable) holds(id swarms.AgentID) bool { return id != 0 && int(id) <= len(t.entries) }

func (t *agentTable) Use(id swarms.AgentID, nowMs int64) {
	if t.holds(id) {
		t.entries[id-1].usedAtMs = nowMs
	}
}

func (t *agentTable) text(id swarms.AgentID) string {
	if !t.holds(id) {
		return ""
	}
	return t.entries[id-1].shown
}
