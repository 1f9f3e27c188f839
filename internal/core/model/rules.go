package model

// Rule names a behaviour that a feature level brought. Its value is that level. Code that must
// still run the logs of earlier levels chooses by a rule, once for each command.
type Rule Level

// Follows reports whether a rule applies under p.
func (p *Policy) Follows(rule Rule) bool { return p.FeatureLevel().Follows(rule) }

// Follows reports whether a rule applies at l.
func (l Level) Follows(rule Rule) bool { return l >= Level(rule) }

// The rules of level 4.
const (
	// CountByProof pays only what the counter can prove from its axioms.
	CountByProof = Rule(Level4)

	// TermsOnBytes attaches a multiplier or a token to bytes, and not to the time of their announce.
	TermsOnBytes = Rule(Level4)

	// OneSwarmForAHybrid counts both hashes of a hybrid in one swarm.
	OneSwarmForAHybrid = Rule(Level4)

	// OwnersEvidence convicts only on evidence that is the owner's, is secret and can be replayed.
	OwnersEvidence = Rule(Level4)

	// DrawnPieces has the cluster draw the piece that proves possession, whatever the member offers.
	DrawnPieces = Rule(Level4)

	// GapsByLoggedTime places a missing report by the tracker's time alone.
	GapsByLoggedTime = Rule(Level4)

	// RivalsHeard pays an unproved claim only once every seeder that was present has been heard.
	RivalsHeard = Rule(Level4)

	// KeptOutcomes remembers the outcome of every write that has a key, or refuses the write.
	KeptOutcomes = Rule(Level4)

	// FreeCopiesByPair remembers the free copies between every two members.
	FreeCopiesByPair = Rule(Level4)

	// TotalsByTorrent keeps absolute totals for each member and torrent.
	TotalsByTorrent = Rule(Level4)

	// DeliveredThrough tells member shards through what time a torrent shard has delivered everything.
	DeliveredThrough = Rule(Level4)
)
