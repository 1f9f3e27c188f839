package model

// Rule names a behaviour that a feature level brought. Its value is that level. Code that must
// still run the logs of earlier levels chooses by a rule, once for each command.
type Rule Level

// Follows reports whether a rule applies under p.
func (p *Policy) Follows(rule Rule) bool { return p.FeatureLevel().Follows(rule) }

// Follows reports whether a rule applies at l.
func (l Level) Follows(rule Rule) bool { return l >= Level(rule) }

// The rules of level 5.
const (
	// SeedingOutlastsSplits reads a torrent's seeding time from every shard that has held it.
	SeedingOutlastsSplits = Rule(Level5)

	// EndedCases keeps each end of a suspicion or a conviction until webhooks have been told of its case.
	EndedCases = Rule(Level5)

	// EndedRecordsCountOnce has the child of a split leave the ended records that it inherits out of its statistics.
	EndedRecordsCountOnce = Rule(Level5)

	// LateImportsLowerNothing keeps an import that a later one has overtaken from lowering a peer's base.
	LateImportsLowerNothing = Rule(Level5)

	// UndoBeginsATurn gives a hybrid's first hash a new turn when an undo brings it back.
	UndoBeginsATurn = Rule(Level5)

	// ChargesByStaff charges a hidden download only on staff's fenced order, and counts each of its pieces once.
	ChargesByStaff = Rule(Level5)

	// DoubtfulJoins gives no guilty verdict where a join that passed for a retry may have been a silent stay's.
	DoubtfulJoins = Rule(Level5)

	// NamedReleases applies late backing to the very bytes that it backs, even if the allowance or a pardon has paid them.
	NamedReleases = Rule(Level5)

	// OwnFaults holds nothing against a member that the tracker or its witnesses have caused.
	OwnFaults = Rule(Level5)

	// NotedOverloads has nodes tell a shard when they keep refusing its announces, so that claims from then blame nobody.
	NotedOverloads = Rule(Level5)

	// ListBudgets limits how many seeders a member is shown over all torrents.
	ListBudgets = Rule(Level5)

	// ShelvedFindings lets usage pass the findings that wait in the archive, and moves a slow member shard's there too.
	ShelvedFindings = Rule(Level5)

	// BoundedClaims takes no routine claim for a torrent whose windows are far behind, while memory is short.
	BoundedClaims = Rule(Level5)

	// OrderedFindings judges a window's findings in order of torrent, whichever shard delivers first.
	OrderedFindings = Rule(Level5)

	// SharedPasses lets a storage audit's pass stand for the draws of its torrent that wait behind it.
	SharedPasses = Rule(Level5)

	// StandingRepricings remembers a repricing until the upload that it found withheld has been paid.
	StandingRepricings = Rule(Level5)

	// DatedBills keeps what each download was charged, under the window in which it was priced.
	DatedBills = Rule(Level5)

	// OpeningDoubts begins the totals by torrent with the bytes that are held.
	OpeningDoubts = Rule(Level5)

	// RepeatedDiscounts charges a download across a restore at the lowest multiplier that has been set since.
	RepeatedDiscounts = Rule(Level5)

	// SharedStormGaps spreads a storm's modest gap with an innocent cause over all claims that are believed.
	SharedStormGaps = Rule(Level5)

	// RingsWait raises the bar of payment in a crowd with a large gap, until audits have had their time.
	RingsWait = Rule(Level5)

	// BoundedConfidence allows in a claim's score for members that keep serving leechers who do not announce.
	BoundedConfidence = Rule(Level5)

	// ResizedStorms has a storm's record follow a change of its torrent's size.
	ResizedStorms = Rule(Level5)

	// NewPasskeys lets credit go on as soon as a passkey is replaced, and not at the next trial.
	NewPasskeys = Rule(Level5)

	// PricedAdditions records when a member or a torrent was added with multipliers, so that those can be repriced.
	PricedAdditions = Rule(Level5)

	// DeferredEvents lets a webhook go on past an event that its receiver refuses, and keeps that one due.
	DeferredEvents = Rule(Level5)

	// RememberedPorts has each node tell the directory which settings for TLS and proxies it uses.
	RememberedPorts = Rule(Level5)

	// PromptLapses sweeps a swarm by the announce interval, also where a listing lasts longer.
	PromptLapses = Rule(Level5)

	// TimelyTasks has a shard refuse the tasks of a plan that is older than a witness machine's lease.
	TimelyTasks = Rule(Level5)

	// RotatedTokens has the directory admit the operator's token that a rotation made, also from a node with a new disk.
	RotatedTokens = Rule(Level5)

	// SettledLists charges a member for every fresh peer list, and keeps its short list from moving with what it asks.
	SettledLists = Rule(Level5)

	// UnheardTiers allows for tiers of Transmission's that another tracker answers, or that have another's name.
	UnheardTiers = Rule(Level5)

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

	// HorizonByServedTime leaves outages out of the age of reports, waiting terms, old passkeys, hybrids' turns and the scorer's history.
	HorizonByServedTime = Rule(Level5)

	// NoSeedingThroughLostStops keeps a seeder that starts after a long outage from earning that time.
	NoSeedingThroughLostStops = Rule(Level5)

	// ShownResets takes a counter that has fallen for a late request, until its client has shown a reset.
	ShownResets = Rule(Level5)

	// WaitsEnd counts the bytes behind a missing seq when their wait is over, at the terms of the announce that reported them.
	WaitsEnd = Rule(Level5)

	// TermsOfFirstReport prices a byte as of the request that first reported it, and keeps a spent token to its own download.
	TermsOfFirstReport = Rule(Level5)

	// PresenceApart decides apart from the bytes which announce tells of its client's present.
	PresenceApart = Rule(Level5)

	// CensusOutlastsStops has a census name the members whose last download in a shard has only just ended.
	CensusOutlastsStops = Rule(Level5)

	// FencedWriters refuses the writes that name an earlier writer.
	FencedWriters = Rule(Level5)
)

// The rules of level 4.
const (
	// Zones lets the operator give nodes zones, and groups five voters.
	Zones = Rule(Level4)

	// FrontEnds gives tokens to front-end nodes.
	FrontEnds = Rule(Level4)

	// Concerns opens cases that change no standing.
	Concerns = Rule(Level4)

	// ExplainedUnbans remembers which step lifted a member's ban.
	ExplainedUnbans = Rule(Level4)

	// AnnounceHistory has each node keep members' latest announces, and ask the others for theirs.
	AnnounceHistory = Rule(Level4)

	// PeerSearch lets staff search the live peers by address and peer id, and shows their user agents.
	PeerSearch = Rule(Level4)

	// NetworkBans refuses announces by their address or port, and those whose user agent contradicts their peer id.
	NetworkBans = Rule(Level4)

	// CountByProof pays only what the counter can prove from its axioms.
	CountByProof = Rule(Level4)

	// TermsOnBytes attaches a multiplier or a token to bytes, and not to the time of their announce.
	TermsOnBytes = Rule(Level4)

	// OneIdentityForAHybrid counts a client in one of a hybrid's swarms at a time, and hands it over without a gap.
	OneIdentityForAHybrid = Rule(Level4)

	// OwnersEvidence convicts only on evidence that is the owner's, is secret and can be replayed.
	OwnersEvidence = Rule(Level4)

	// LoggedEdits keeps the old values of imports and settings, so that they can be undone.
	LoggedEdits = Rule(Level4)

	// OperatorsTools has corrections of members' totals, webhooks, and tokens that expire.
	OperatorsTools = Rule(Level4)

	// PardonsAsShown has a pardon pay what staff were shown, where it was refused once more had been withheld.
	PardonsAsShown = Rule(Level4)

	// DrawnPieces has the cluster draw the piece that proves possession, whatever the member offers.
	DrawnPieces = Rule(Level4)

	// GapsByLoggedTime places a missing report by the tracker's time alone.
	GapsByLoggedTime = Rule(Level4)

	// RivalsHeard pays an unproved claim only once every seeder that was present has been heard.
	RivalsHeard = Rule(Level4)

	// InflatersPaidLast pays a member whose audits show inflation only what the other claims leave.
	InflatersPaidLast = Rule(Level4)

	// SummedTrials follows a trial's claim over several announces, and refers those who split it or keep announcing.
	SummedTrials = Rule(Level4)

	// ClaimConcerns shows staff members and circles that have shown no data, and excesses that come one announce late.
	ClaimConcerns = Rule(Level4)

	// EarnedSlack denies the slack to a member whose storage audits have all found nothing.
	EarnedSlack = Rule(Level4)

	// SecondProbes repeats the probes of a storm's largest claims, even if they fit.
	SecondProbes = Rule(Level4)

	// KeptOutcomes remembers the outcome of every write that has a key, or refuses the write.
	KeptOutcomes = Rule(Level4)

	// FreeCopiesByPair remembers the free copies between every two members.
	FreeCopiesByPair = Rule(Level4)

	// EveryDenial remembers the bytes that each witness host has denied, however many hosts there are.
	EveryDenial = Rule(Level4)

	// TotalsByTorrent keeps absolute totals for each member and torrent.
	TotalsByTorrent = Rule(Level4)

	// DeliveredThrough tells member shards through what time a torrent shard has delivered everything.
	DeliveredThrough = Rule(Level4)

	// Canaries puts two witness endpoints in a leecher's peer list, and charges the downloads that it hides.
	Canaries = Rule(Level4)

	// FleetControl lets the cluster pause, drain and cap witness machines.
	FleetControl = Rule(Level4)

	// MemoryBudget has each node tell the others of its memory, and lets an announce carry an Admission.
	MemoryBudget = Rule(Level4)

	// Summaries lists suspects without their whole accounts.
	Summaries = Rule(Level4)

	// SplitShards has a torrent shard refuse the torrents of others, and lets it split.
	SplitShards = Rule(Level4)

	// SlotCensus keeps track of the shards in which a member with download slots has downloads, so that only those are asked.
	SlotCensus = Rule(Level4)
)

// The rules of level 3.
const (
	// TrackerIDs places an announce by the `tracker id` that it echoes.
	TrackerIDs = Rule(Level3)

	// OrderedAccess orders each announce against changes of its member's access, and against overdue ones.
	OrderedAccess = Rule(Level3)

	// TokensEndInShards ends a freeleech token where its download is counted.
	TokensEndInShards = Rule(Level3)

	// EarnedSeedingTime pays a member's seeding time once, whichever of its peers earns it.
	EarnedSeedingTime = Rule(Level3)

	// RestoredTerms keeps a backup's terms for the downloads that run across its restore.
	RestoredTerms = Rule(Level3)

	// MovingIn holds announces back while a site moves in, and imports its ended peers.
	MovingIn = Rule(Level3)

	// SiteIDs keeps the credit of each `site_id` and of each hash of a hybrid apart.
	SiteIDs = Rule(Level3)

	// FencedWrites gives each write of several steps a ticket.
	FencedWrites = Rule(Level3)

	// OperatorTokens keeps the operator's tokens in the directory.
	OperatorTokens = Rule(Level3)

	// ServedTime counts deadlines and expiry in time served.
	ServedTime = Rule(Level3)

	// DialledTrials convicts only on trials in which a witness dialled the member.
	DialledTrials = Rule(Level3)

	// ProofOfPossession asks members for a piece before it pays their surplus or trusts their free downloads.
	ProofOfPossession = Rule(Level3)

	// StormTours sends witnesses on tours of a storm.
	StormTours = Rule(Level3)

	// NamedBacking names the downloader behind all backing, and takes back what a revoked machine backed.
	NamedBacking = Rule(Level3)

	// NumberedReports finds a witness's missing reports by their numbers.
	NumberedReports = Rule(Level3)

	// ExactTransfers feeds sites each change of credit by torrent.
	ExactTransfers = Rule(Level3)
)

// The rules of level 2.
const (
	// SecondCounter counts with version 2 of the counter, which needs no `seq`, and counts the bytes of refused announces.
	SecondCounter = Rule(Level2)

	// SecondScorer scores and judges with version 2.
	SecondScorer = Rule(Level2)

	// ClosedAudits has closed audits, which alone convict, and the leases and plans that they need.
	ClosedAudits = Rule(Level2)

	// MachineConduct keeps quotas and a record of conduct for each witness machine.
	MachineConduct = Rule(Level2)

	// MissingReports marks each claim whose span lacks a report.
	MissingReports = Rule(Level2)

	// PasskeyUse records from where each passkey is used.
	PasskeyUse = Rule(Level2)

	// PeerActivity records what sites show of each peer, and feeds them its changes.
	PeerActivity = Rule(Level2)

	// StaffBans lets staff ban on their own judgment.
	StaffBans = Rule(Level2)

	// ColdRecords moves the records of ended peers and swarms out of memory.
	ColdRecords = Rule(Level2)

	// StormNeighbours draws the neighbours of each peer in a storm.
	StormNeighbours = Rule(Level2)

	// FilesInParts stores a torrent's file in parts.
	FilesInParts = Rule(Level2)

	// SiteRows keeps names and withdrawals with the directory's rows.
	SiteRows = Rule(Level2)

	// LargeCommands logs a large command in fragments.
	LargeCommands = Rule(Level2)

	// RecentOutcomes remembers the outcomes of recent writes.
	RecentOutcomes = Rule(Level2)
)
