package model

// The rules of level 6 on whose bytes an announce reports.
const (
	// RelaunchesCount counts the first announce of a measured client that has been launched since another echoed at its endpoint.
	RelaunchesCount = Rule(Level6)

	// UnpairedHybridsCountOnce names the torrent in libtorrent's tracker ids, and counts an announce only where its id is from.
	UnpairedHybridsCountOnce = Rule(Level6)
)
