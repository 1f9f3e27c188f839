package model

// The rules of level 7 on what staff are shown.
const (
	// SharedNotes keeps a note on a case with each of its members, so that it stays when one of them leaves the case.
	SharedNotes = Rule(Level7)

	// StaffSeeTheHolds gives staff a member's held bytes by reason, and what repricings will make of a release.
	// A verdict also says if only staff can release its bytes.
	StaffSeeTheHolds = Rule(Level7)
)
