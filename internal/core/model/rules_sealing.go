package model

// PackedPriors has a shard's leader choose and pack each window's priors, so that no other replica reads them or the scorer's state.
const PackedPriors = Rule(Level6)

// LongerStretches has a young run report its seeding time when that has doubled, until it reports every twelve intervals.
const LongerStretches = Rule(Level6)
