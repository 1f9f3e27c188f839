package model

// The rules of level 5 for moves and salvages.
const (
	// OwnRowsFirst counts an imported Transmission from the row of its peer id, or else from the highest that may be its own.
	OwnRowsFirst = Rule(Level5)

	// RowsStayAtHome makes the first request from another address than an imported row's a base of its own.
	RowsStayAtHome = Rule(Level5)

	// LoadsStartAfresh drops the peers of earlier imports when a site begins to load.
	LoadsStartAfresh = Rule(Level5)

	// ImportsInOrder refuses the rest of an import whose rows a later write has changed.
	ImportsInOrder = Rule(Level5)

	// SurplusByServedTime keeps a salvage's surplus until the torrent shards have dropped the counters behind it.
	SurplusByServedTime = Rule(Level5)

	// NoSeedingThroughLostStops keeps a seeder that starts after a long outage from earning that time.
	NoSeedingThroughLostStops = Rule(Level5)
)
