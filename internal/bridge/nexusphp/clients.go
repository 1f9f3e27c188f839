package nexusphp

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/bridge"
)

// family is a row of agent_allowed_family. The site matches regular expressions against the peer id and the agent,
// and compares versions. The tracker has only prefixes of peer ids, so it allows every version of each family.
type family struct {
	id                        int
	name, lowestPeerID        string
	peerPattern, agentPattern string
}

// readFamilies returns them in the order in which the site tries them.
func readFamilies(ctx context.Context, db bridge.Querier) ([]family, error) {
	return bridge.All(ctx, db, "SELECT id, family, peer_id_start, peer_id_pattern, agent_pattern FROM agent_allowed_family ORDER BY peer_id_start DESC, agent_start DESC",
		func(f *family) []any { return []any{&f.id, &f.name, &f.lowestPeerID, &f.peerPattern, &f.agentPattern} })
}

// undelimited turns a pattern of PHP's, such as /^-TR4/i, into one of Go's.
func undelimited(pattern string) string {
	if len(pattern) < 2 {
		return ""
	}
	end := strings.LastIndexByte(pattern, pattern[0])
	if end == 0 {
		return ""
	}
	if strings.Contains(pattern[end:], "i") {
		return "(?i)" + pattern[1:end]
	}
	return pattern[1:end]
}

// prefix returns what all of the family's peer ids begin with, or nothing if that cannot be told.
func (f *family) prefix() string {
	const clientBytes, peerIDBytes = 3, 20 // as in -UT
	if f.peerPattern == "" && f.agentPattern != "" && len(f.lowestPeerID) > clientBytes && f.lowestPeerID[0] == '-' {
		return f.lowestPeerID[:clientBytes]
	}
	rest, anchored := strings.CutPrefix(undelimited(f.peerPattern), "^")
	pattern, err := regexp.Compile(rest)
	if !anchored || err != nil {
		return ""
	}
	prefix, _ := pattern.LiteralPrefix()
	return strings.TrimSpace(prefix[:min(len(prefix), peerIDBytes)])
}

// kindred has clients whose agents one pattern may well match together, while their peer ids begin differently.
var kindred = []struct{ agent, prefix string }{
	{"uTorrent/3550(46000)", "-UT"}, {"uTorrentMac/1870(43000)", "-UM"}, {"uTorrentWeb/1400", "-UW"}, {"uTorrentEmbedded/3000", "-UE"},
	{"BitTorrent/7110(46000)", "-BT"}, {"libtorrent/2.0.9.0", "-LT"}, {"rtorrent/0.9.8/0.13.8", "-lt"},
}

// otherPrefixes returns those that a family without a pattern for the peer id admits by their agent.
func (f *family) otherPrefixes() (prefixes []string) {
	agent, err := regexp.Compile(undelimited(f.agentPattern))
	for _, client := range kindred {
		if f.peerPattern == "" && err == nil && agent.MatchString(client.agent) {
			prefixes = append(prefixes, client.prefix)
		}
	}
	return prefixes
}

// prefixesOf returns the tracker's list. That is empty, and allows every client, if some families have no prefix.
func prefixesOf(families []family) (allowed, without []string) {
	allowed = []string{}
	for i := range families {
		if prefix := families[i].prefix(); prefix != "" {
			allowed = append(append(allowed, prefix), families[i].otherPrefixes()...)
		} else {
			without = append(without, families[i].name)
		}
	}
	if len(without) > 0 {
		return []string{}, without
	}
	slices.Sort(allowed)
	return slices.Compact(allowed), nil
}

// recognizer finds the family that the site shows as a member's client.
type recognizer []compiledFamily

type compiledFamily struct {
	id            int
	peerID, agent *regexp.Regexp
}

// newRecognizer passes over the patterns that only PHP knows, and the ids that do not fit users.clientselect.
func newRecognizer(families []family) (r recognizer) {
	const idMax = 255
	for _, f := range families {
		peerID, badPeer := regexp.Compile(undelimited(f.peerPattern))
		agent, badAgent := regexp.Compile(undelimited(f.agentPattern))
		if badPeer == nil && badAgent == nil && f.id <= idMax {
			r = append(r, compiledFamily{f.id, peerID, agent})
		}
	}
	return r
}

// familyOf returns zero for none.
func (r recognizer) familyOf(p *bridge.PeerChange) int {
	for _, f := range r {
		if f.peerID.Match(p.PeerID[:]) && f.agent.MatchString(p.UserAgent) {
			return f.id
		}
	}
	return 0
}
