package model

// The rules of level 6 on whose bytes an announce reports.
const (
	// RelaunchesCount counts the first announce of a measured client that has been launched since another echoed at its endpoint.
	RelaunchesCount = Rule(Level6)

	// HiddenRowsAwaitProof makes a measured client's first request at an imported row without an address count only once it proves live.
	HiddenRowsAwaitProof = Rule(Level6)

	// ForgottenClientsGoOn counts the rise of a client whose record was forgotten from the tracker id that it brings back.
	ForgottenClientsGoOn = Rule(Level6)

	// UnansweredRunsCount proves more of a measured client's runs while it is refused, or one of its URLs is down.
	UnansweredRunsCount = Rule(Level6)

	// CopiesSetNoPrice lets a request that repeats an earlier one price bytes only if its client can have sent it anew.
	CopiesSetNoPrice = Rule(Level6)

	// UnpairedHybridsCountOnce names the torrent in libtorrent's tracker ids, and counts an announce only where its id is from.
	UnpairedHybridsCountOnce = Rule(Level6)
)
