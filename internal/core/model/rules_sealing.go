package model

// PackedPriors has a shard's leader choose and pack each window's priors, so that no other replica reads them or the scorer's state.
const PackedPriors = Rule(Level6)
