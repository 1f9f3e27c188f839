package model

// The rules of level 5 for splits, imports and hybrids.
const (
	// SeedingOutlastsSplits reads a torrent's seeding time from every shard that has held it.
	SeedingOutlastsSplits = Rule(Level5)

	// EndedRecordsCountOnce has the child of a split leave the ended records that it inherits out of its statistics.
	EndedRecordsCountOnce = Rule(Level5)

	// LateImportsLowerNothing keeps an import that a later one has overtaken from lowering a peer's base.
	LateImportsLowerNothing = Rule(Level5)

	// UndoBeginsATurn gives a hybrid's first hash a new turn when an undo brings it back.
	UndoBeginsATurn = Rule(Level5)
)
