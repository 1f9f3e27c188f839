package model

// The rules of level 7 on a client's first announces.
const (
	// RepeatedFirstAnnounces counts all that Transmission moves after it has sent its first announce with bytes again.
	RepeatedFirstAnnounces = Rule(Level7)

	// RelaunchesOutlastANight finds a client's last launch by its endpoint also once that has gone to the cold log.
	RelaunchesOutlastANight = Rule(Level7)

	// ZerosCanBeLate lets an old tracker id show that an announce without bytes is late, as it does for any other.
	ZerosCanBeLate = Rule(Level7)
)
