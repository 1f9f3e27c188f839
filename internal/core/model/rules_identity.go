package model

// The rules of level 6 on whose bytes an announce reports.
const (
	// RelaunchesCount counts the first announce of a measured client that has been launched since another echoed at its endpoint.
	RelaunchesCount = Rule(Level6)
)
