package model

// SiteWording lets a site word some refusals and a warning, and copies a stop of credit to the directory for that.
const SiteWording = Rule(Level6)

// TracedRequests has nodes tell each other the addresses of refused announces, and their busiest senders.
const TracedRequests = Rule(Level6)

// BansWithoutCase lets staff ban a member against whom the tracker has nothing, such as one that floods it.
const BansWithoutCase = Rule(Level6)

// CaseNotes keeps staff's notes on members, and who works each case.
const CaseNotes = Rule(Level6)

// NamesFromFiles gives a torrent that the site has not named the name in its file.
const NamesFromFiles = Rule(Level6)

// HoldReasons keeps with each hold why and when it was made, and the latest changes of all holds.
const HoldReasons = Rule(Level6)

// StaffReleases lets staff pay held bytes without a pardon.
const StaffReleases = Rule(Level6)
