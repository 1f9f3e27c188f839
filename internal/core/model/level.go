package model

// Level is a feature level: the set of commands, rules and stored formats that a
// build knows. Replicas agree only while they run one log by the same rules, so a
// cluster's level is part of its Policy, and rises through the log once every node
// has the new one. It never falls.
type Level uint8

// The feature levels.
const (
	// Level1 is that of the first two releases, whose policies name no level.
	Level1 Level = 1
	// Level2 has version 2 of the counter, the scorer and the judge.
	Level2 Level = 2
	// Level3 keeps those versions, and corrects the rules of theirs that were wrong.
	Level3 Level = 3
	// Level4 counts by proof, and waits, refuses or marks where two histories look alike.
	Level4 Level = 4
	// Level5 keeps those mechanisms, and corrects the rules of theirs that were wrong.
	Level5 Level = 5
	// Level6 pays a free download's uploaders only on proof, and lets bytes name the change that priced them.
	Level6 Level = 6
	// Level7 keeps a record of each free download's proof, bounds what one sender can cost, and corrects rules that were wrong.
	Level7 Level = 7
	// LevelMin is that of the last release, which is the earliest that can serve beside this build. A
	// cluster below it only applies the rest of its logs by their own rules, and waits for the switch.
	LevelMin = Level6
	// LevelMax is this build's.
	LevelMax = Level7
)

// FeatureLevel returns the level whose rules apply.
func (p *Policy) FeatureLevel() Level { return max(p.Level, Level1) }

// Has reports whether a level has been reached. It is for the switch itself; other code asks Follows.
func (p *Policy) Has(level Level) bool { return p.FeatureLevel() >= level }

// Raise makes p the next revision, with the rules of a level, unless it has those.
func (p *Policy) Raise(level Level) {
	if !p.Has(level) {
		p.Level, p.CompactHistory = level, true
		p.Revision++
	}
}

// FirstLevelPolicy returns the rules that the second release gave a new cluster.
func FirstLevelPolicy(windowMs, intervalMs int64) Policy {
	policy := DefaultPolicy(windowMs, intervalMs)
	policy.Level = 0
	return policy
}

// SecondLevelPolicy returns the rules that the third release gave a new cluster.
func SecondLevelPolicy(windowMs, intervalMs int64) Policy {
	policy := DefaultPolicy(windowMs, intervalMs)
	policy.Level = Level2
	return policy
}

// ThirdLevelPolicy returns the rules that the fourth release gave a new cluster.
func ThirdLevelPolicy(windowMs, intervalMs int64) Policy {
	policy := DefaultPolicy(windowMs, intervalMs)
	policy.Level = Level3
	return policy
}

// FourthLevelPolicy returns the rules that the fifth release gave a new cluster.
func FourthLevelPolicy(windowMs, intervalMs int64) Policy {
	policy := DefaultPolicy(windowMs, intervalMs)
	policy.Level = Level4
	return policy
}

// FifthLevelPolicy returns the rules that release 0.6.0 gave a new cluster.
func FifthLevelPolicy(windowMs, intervalMs int64) Policy {
	policy := DefaultPolicy(windowMs, intervalMs)
	policy.Level = Level5
	return policy
}

// SixthLevelPolicy returns the rules that release 0.7.0 gave a new cluster.
func SixthLevelPolicy(windowMs, intervalMs int64) Policy {
	policy := DefaultPolicy(windowMs, intervalMs)
	policy.Level = Level6
	return policy
}
