package model

// The rules of level 5 for backups, splits, imports and hybrids.
const (
	// SeedingOutlastsSplits reads a torrent's seeding time from every shard that has held it.
	SeedingOutlastsSplits = Rule(Level5)

	// EndedRecordsCountOnce has the child of a split leave the ended records that it inherits out of its statistics.
	EndedRecordsCountOnce = Rule(Level5)

	// LateImportsLowerNothing keeps an import that a later one has overtaken from lowering a peer's base.
	LateImportsLowerNothing = Rule(Level5)

	// TailsOutlastRestarts lets a restarted node fetch from the others the entries that a continuous backup may lack.
	TailsOutlastRestarts = Rule(Level5)

	// LagByPlace lets a follower name its place, so that each has a metric.
	LagByPlace = Rule(Level5)

	// UndoBeginsATurn gives a hybrid's first hash a new turn when an undo brings it back.
	UndoBeginsATurn = Rule(Level5)
)
